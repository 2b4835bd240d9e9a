# Gateways with failed archives missed alarms

Found by an independent tester of the clients (a model).

## How it showed

A gateway with a full disk showed no alarm if a sound one was in reach and they had no cable. Alone, and stopped for half a minute, it showed only the later of two.

## Cause

Alarms went to such a gateway only if there was no other. It answered with a failure, which a device could not tell from a relay's, and so took either for a sign that the alarm was shown.

## Fix

It answers an alarm with a statement under its MAC, which lists no log. A device owes each alarm to the two nearest such gateways until they have so answered.

## Test

`fleet/failed_archive_is_passed_by.py` and `fleet/failed_archive_shows_only_the_last_alarm.py`.

## Cost

One more journey for each such gateway. An alarm that has been shown is no longer repeated.
