# T32: Winding up an era turns an empty disk back

Found by an independent tester of the fixes to timekeeping (a model).

## How it showed

A device with an empty disk started in a new era, beside three that knew the last. It went back 564 s.

## Cause

[T8's fix](t8-assurances-are-broken.md) keeps neighbours in the old era for 30 s, and they warned nobody meanwhile. That used up its wait of 34 s.

## Fix

They warn while they wind up. That alone still failed `faults_eras`, as they then founded a short-lived group on their own time, and saw no need. So they warn until they see a group with a lease.

A second tester (a model) found that neighbours with no time of their own, as after a blackout, still said nothing. They tell what their disks bound.

## Test

`Timekeeper.ADeviceThatWindsUpWithNoTimeWarnsOfTheTimeOnItsDisk`, `NewEra.ADeviceWarnsOfTheLastErasTimeForAsLongAsThisOneIsFarBehind`, and `faults_eras`
