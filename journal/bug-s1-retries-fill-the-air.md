# S1: Retries fill the air

Found by a reviewer of the code (a model).

## How it showed

Thirteen sleepers on two channels never had a time.

## Cause

Back-off did not grow with failures. Introductions went as messages, which no longer got through, and lapsed neighbours did not listen for what was said to all.

## Fix

In part, from the reviewer's sketch. Bursts start within a window that failures widen and answers narrow. On strained air an introduction takes a turn. The mine has a time after 41 s, but 2 of 292 stamps are still not issued, and the slowest wait 11 s.

## What failed

The sketch held health back six times as long as stamps. On a busy single channel, 58 of 81 devices were then overdue at some time. With the same wait as stamps 25 were, and with a quarter of it 23. It was 1 on that seed before, and 35 on another.

Its cost is in [radio-version-4.md](radio-version-4.md).

## Test

`tests/bugs/radio/retries_on_two_channels.toml`. Open: `stamps_on_two_channels.py`
