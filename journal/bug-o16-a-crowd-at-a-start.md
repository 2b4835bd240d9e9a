# O16: A gateway that starts in a crowd calls sound devices dead

Found by an independent tester (a model). It is open, and 0.3 has it too.

## How it showed

Of thirty devices that all heard each other, four raised alarms from 30 s after the start, for about 20 s.

## Cause

In a crowd, devices drop partners as they choose their few, and the gateway lists those as lost. After 30 s it believes that of a device which has not reported yet.

## What would mend it

A device should tell a neighbour that has chosen others from one that has gone silent. Waiting 95 s instead would hide it, but would also name a dead device later than the guide says.

## Test

`tests/bugs/radio/crowd_at_a_start.py`, which is expected to fail.
