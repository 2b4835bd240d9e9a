# T12: a free-running NTP server was taken for UTC

Found by a reviewer of the hosts (a model). Replies with chrony's ids for its own or a smoothed clock gave pulses.

## Cause

Only ntpd's id for a smear was known.

## Fix

`127.127.1.x` and `LOCL` are refused, and `127.0.0.1`, which ntpd sends as an orphan.

## Test

`NtpSample.RefusesAServerThatSaysItRunsFreeOrSmooths`.

## Cost

A mine that was anchored to such a server loses that feed.
