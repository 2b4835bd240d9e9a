# A start on a bad disk stranded an alarm

Found by two independent testers of the core (models).

## How it showed

An alarm with three copies waited for a gateway. Its sensor restarted on a store that could not be read, that hung, or that was empty and full. 200 s after the gateway was back the alarm was in no archive, and nobody reported it as exposed.

## Cause

The sensor sent beacons, so its holders did not take over. It told them of a dead disk only once its index was loaded, and a full disk was not dead, though what came back could be neither written nor sent.

## Fix

A store that has not opened in 21 s is dead, and all neighbours are told so every 12 s, as no index names the holders. A disk that fails while earlier logs are coming back is reported in the same way.

Holders could instead take over whenever their issuer restarts. That needs no message, but after a blackout every holder would send what its issuer is sending too. It was not built.

## Test

`store_that_never_opens_strands_an_alarm.py` and `start_on_a_bad_disk_strands_an_alarm.py` in `tests/bugs/records`, and `BadDisk.AtAStart*`.

## Cost

A short request to each neighbour every 12 s, from a device with no store.
