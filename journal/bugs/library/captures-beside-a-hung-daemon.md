# Captures beside a hung daemon lost their time

Found by an independent tester of the clients (a model).

## How it showed

After a hang of 20 s and a restart, 16 of 20 had no time.

## Cause

The last evidence served for only 4 s.

## Fix

It serves for two minutes, with the wider interval that it proves.

## Test

`clients/captures_beside_a_hung_daemon_lose_their_time.py`, `Recalling.SoDoesOneThatWasTakenWhileTheDaemonHung`.

## Cost

None.
