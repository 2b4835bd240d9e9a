# On a vehicle, `--wait-delivered` failed in a calm mine

Found by a tester that had not written the code (a model).

## How it showed

Both archives had the stamp in 4 s. After 30 s the command exited 1.

## Cause

A vehicle's holders send its stamps, and tell it nothing. It first asked the archives after 34 s, or 150 s on crowded air.

## Fix

While a client asks about a stamp that no archive is known to have, the vehicle asks too: every 2 s, or 10 s on crowded air, and later after each quarter of the stamp's age.

## What failed

The question that `clear` uses is put at most once in 25 s. The first poll would have spent it before the stamp had left.

## Test

`Delivery.AVehicleLearnsOfItInSecondsIfAClientWaits`.

## Cost

A few questions for each stamp that is waited for, and none otherwise. One question serves all the stamps of a log.
