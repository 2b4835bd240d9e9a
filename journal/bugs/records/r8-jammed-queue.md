# R8: One jammed channel blocks all sixteen

Found by a reviewer of the code (a model).

## How it showed

With queued frames, a device beside a jammer was deaf and mute. Its stamps had one copy, and died with it.

## Cause

A queued frame waited for its channel for ever, and all others waited behind it.

## Fix

`OutgoingFrame::not_after` ends the wait once nobody would be listening any more. A port for a real radio must honour it. With one channel nothing is gained, so it is not set.

## Test

`tests/bugs/radio/one_jammed_channel.toml`
