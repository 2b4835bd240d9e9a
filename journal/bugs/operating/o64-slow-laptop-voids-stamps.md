# O64: A revocation by a slow clock voids a device's last stamps

Found by an independent tester of the operator's tools (a model).

## How it showed

A destroyed device was revoked from a computer that was five minutes slow. Its last stamps no longer verified, for good.

## Cause

`revoke` asked the running device for its bounds on true time, but used the computer's clock if that was within ten minutes of them.

## Fix

`revoke`, `retire` and `place` move their date into those bounds. With no anchor, the first two take the mine's own time if that is up to ten minutes later. With no running device, nothing can check the clock.

The first fix also moved a fast clock back. A tester of the fixes (a model) showed that a seal which the same computer had just made then seemed later than the revocation.
Leaving it fast let a thief's next stamps through, as another showed. So a revocation takes effect at the corrected time, and [notes the computer's clock too](../../archive/a-revocation-has-a-date-on-each-clock.md).

## Test

`tests/bugs/host/slow_laptop_voids_stamps.py`

## Cost

None.
