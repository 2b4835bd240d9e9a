# `collect --free` kept an alarm from the surface, and exited 0

Found by an independent tester of the manual's admissions (a model).

## How it showed

21 stamps of a cut-off device, one a gas alarm, never reached `events` or the page.

## Cause

A device that was over half full lost its unsent stamps, though freeing the sent ones would have made room.

## Fix

Room is judged as it will be once the sent ones are gone. An unsent alarm is never freed. If any other unsent stamp is, a neighbour's copy included, the command exits 1.

## Test

`tests/bugs/suspects/freed_stamps_never_reach_the_stream.py`.

## Cost

None.
