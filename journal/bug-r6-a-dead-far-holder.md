# R6: A destroyed far holder went unnoticed

Found by a reviewer of the records (a model).

## How it showed

A second fall, five minutes after the first, lost 241 old stamps.

## Cause

A far holder was asked each 30 to 60 minutes, and given up after six silences.

## Fix

One that holds entries which no archive has is asked each two minutes on mains, and given up after four silences. Each question is about ten messages.
On a battery it is each 15 minutes, so there a second fall within that time can still take old stamps.

## Test

What is still open is in `FarDebt.DISABLED_ADestroyedHolderIsReplacedWithinMinutesOnABattery`.

In `src/device/log`: `FarDebt.ADestroyedHolderIsReplacedWithinMinutes`.
