# Gateways with failed archives missed alarms

Found by an independent tester of the clients (a model).

## How it showed

A gateway with a full disk showed no alarm if a sound one was in reach and they had no cable. Alone, and stopped for half a minute, it showed only the later of two.

## Cause

Alarms went to such a gateway only if there was no other. It answered with a failure, which a device could not tell from a relay's, and so took either for a sign that the alarm was shown.

## Fix

It answers an alarm with a statement under its MAC, which lists no log. A device owes each alarm to the two nearest such gateways until they have so answered.

A second tester (a model) broke the first version in three ways. An alarm that the gateway had archived before it failed was owed for ever, in empty requests. A shown alarm stood before those of other logs. And a gateway that restarted on a full disk was not told again, as it now is when its edition changes.

With two sound gateways in reach, relays still did not pass a failed one's advert on: see [O741](o741-failed-archive-of-three.md).

## Test

`fleet/failed_archive_*.py`, `fleet/shown_alarm_stands_before_other_logs.py` and `fleet/restart_on_a_full_disk_loses_an_alarm.py`.

## Cost

One more journey for each such gateway.
