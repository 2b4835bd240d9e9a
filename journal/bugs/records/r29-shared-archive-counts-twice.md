# R29: two gateways on one archive counted as two

Found by an independent tester of public bug reports (a model). A full device erased 50 stamps that were in one archive only.

## Cause

Devices count the gateways that sign, and an archive had no owner.

## Fix

The archive's file `gateway` names its owner. Another gateway refuses it, unless the owner is revoked or is no gateway any more. The owner checks the
file before and after each batch. Telling a copy from a share by inode was rejected, as network file systems do not promise stable ones. The lab's
emulated gateways still share one folder.

## Test

`KeptArchiveTest.TwoGatewaysNeverSpeakForOneArchive`.

## Cost

Gateways that shared an archive need one each. A copy that seeds another gateway needs its file `gateway` deleted, as the warning says.
