# S14: Two pairs shun each other

Found by an independent tester of timekeeping (a model).

## How it showed

After a heal, four sound devices kept two pairs and stayed in holdover for nine minutes.

## Cause

Shunning was waived only for an orphan, and the member of a live pair is none.

## Fix

It is waived for the member of a pair too. The first case is synchronized 25 s after the heal.

## Test

`tests/bugs/time/pairs_shun_each_other.toml`
