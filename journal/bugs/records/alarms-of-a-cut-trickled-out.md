# Waiting alarms left a batch at a time, and were called delivered at one gateway

Found by a tester that had not written the code (a model).

## How it showed

After a cut of 14 minutes, the newest of 75 alarms took 124 s, behind 8,268 ordinary stamps. In another mine, 160 of 200 were called delivered while a second gateway that was answering lacked them.

## Cause

A turn counted every owed alarm as sent, though its batch took about eight. The rest waited for the turn to end, which counted as a miss, and one miss excused a gateway. Misses from during the cut counted too.

## Fix

See [turns of alarms](../../records/turns-of-alarms.md). The same 75 arrive within 9 s of the first.

## Test

`WaitingAlarms.*` in `log_test`.

## Cost

With a second gateway dead, `delivered` comes one try later, about 2 s in a small mine. After a cut it waits up to 12 s if no second gateway has been heard.
