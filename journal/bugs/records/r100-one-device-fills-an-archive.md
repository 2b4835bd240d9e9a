# R100: One device can fill an archive

Found by a reviewer of the records (a model), by reading, as a part of R12.

## How it showed

One device stamped more than the archive's disk could take. No other device's records were archived after that.

## Cause

An archive had no quota.

## Fix

A volume grows only while it is smaller than nine times the free space. So one device takes at most nine tenths of the room, and any number of them leave some for those that have less.
Its records then wait on its disk, and the gateway names it.

A fixed share of the disk for each device would refuse a busy, sound one while the disk was nearly empty.

A tester of the fixes (a model) found two faults in the first form. A file system that counts no free space seemed full. And the gateway answered with a failure, which any relay can forge, so the device tried five ways to it
before it turned to another, and its stamps took 150 s. The gateway states what it has instead, and a device that is refused so turns at once. A second copy that is refused holds up no new entry.
A second tester (a model) showed that such a gateway then stayed its neighbour's partner for good. To another gateway it still answers with a failure.

## Test

`tests/bugs/host/one_device_floods_an_archive.py`, `tests/bugs/host/no_free_count.py`, `Upload.ADeviceThatItsNearestGatewayRefusesIsPromptAtTheNext`, `Upload.APartnerThatRefusesADeviceIsPassedOver`

## Cost

An archive that is nearly all one device's refuses it when the disk is 90% full.
