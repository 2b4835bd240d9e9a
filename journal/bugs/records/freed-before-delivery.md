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

`archive/free_calls_delivered_stamps_unsent.py` was written for a report that the command called delivered stamps unsent. It did not reproduce that, and nothing was changed for it.

## Cost

None.

## Later

Stamps that filled half of a cut-off device still went, and missed the stream. To keep them fills the device, which then refuses new events. So that is now the operator's choice, with `--free-unsent`. `tests/bugs/suspects/stamps_freed_for_room_miss_the_stream.py` shows it.
