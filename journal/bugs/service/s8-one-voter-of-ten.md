# S8: A new era after `recover` seats one voter

Found by a reviewer of the code (a model).

## How it showed

`recover`, `install` and `new-era` seated one of ten running devices. When it died, nobody had a time.

## Cause

The call of the census outran the update that names its signer, and devices that could not check it ignored it.

## Fix

A device that hears an older roster announced during a census sends the call again, and waits longer for answers. A sketch repeated the whole census from the command, which doubles every wait where voters are dead.

## Test

`Census.ReachesDevicesThatHaveYetToHearOfItsSigner`
