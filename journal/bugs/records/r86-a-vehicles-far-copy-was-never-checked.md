# R86: A vehicle's far copy was never checked

Found by reading, while mending R6.

## How it showed

A parked vehicle's far holder was destroyed, and it made no other.

## Cause

A vehicle kept no far holder among its contacts, as it leaves the way to it behind.

## Fix

It checks one for as long as it hears the first relay. Entries that it has left behind get a new far copy in their turn, as in R4.

## Test

In `src/device/log`: `FarDebt.AParkedVehicleReplacesADestroyedHolder`.
