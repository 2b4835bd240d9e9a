# A device whose daemon refused stamps got a GO

Found by an independent tester of the control room (a model).

## How it showed

Programs sent their backlogs at once. The blast's stamp was refused just before and just after a GO.

## Cause

Health told only of the refusals of the log. The daemon turns requests away before they get there, as does a device that is low on memory.

## Fix

All three go through `StampIssuer::note_refusal`. The daemon also says so on each timer at which it would refuse.

## Test

`fleet/go_while_the_daemon_is_too_busy.py`. A first version flooded the daemon without end, which on a busy host starved the flood and not the daemon. It now pauses the daemon, so that all backlogs arrive at once.

## Cost

None.
