# A gateway that could not archive showed no alarm

Found by a model that read the manual and the journal for what they admit.

## How it showed

With a `collect` stopped in the lone gateway's archive, no alarm showed in 120 s. With a full disk it took about a minute.

## Cause

Devices sent nothing to a gateway that was not archiving, and it read nothing that came. The board itself never needed the archive.

## Fix

With no archiving gateway in reach, alarms go to those that say that their archive has failed. Such a gateway posts them, and still answers with a failure, so nothing counts as delivered. Any relay can forge a failure, so it only moves the sender on to its other alarms, and the newest is repeated until an archive has it.

A gateway that has only lost its link is sent nothing, as before: the far copies need the air then.

## Test

`suspects/gateway_that_cannot_write_shows_no_alarm.py`, and `fleet/drawn_faults_ring_each_alarm_once.py`.

## Cost

While all archives in reach have failed, a device with alarms repeats one entry, ever more rarely.
