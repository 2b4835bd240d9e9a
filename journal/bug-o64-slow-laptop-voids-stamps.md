# O64: A revocation by a slow clock voids a device's last stamps

Found by an independent tester of the operator's tools (a model).

## How it showed

A destroyed device was revoked from a computer that was five minutes slow. Its last stamps no longer verified, for good.

## Cause

`revoke` asked the running device for its bounds on true time, but used the computer's clock if that was within ten minutes of them.

## Fix

`revoke`, `retire` and `place` move their date into those bounds, as `new-era` does. With no running device or no anchor, nothing can check the clock.

## Test

`tests/bugs/host/slow_laptop_voids_stamps.py`

## Cost

None.
