# O91: `status` says that stamps are refused after the disk is freed

Found by a reviewer (a model), who followed the advice of `mine` on real daemons.

## How it showed

40 s after `collect --free` had cured a full disk, `mine` was healthy and stamps were issued, but `status` said "stamps are refused until the disk works".

## Cause

The daemon reports a failure for a minute, so that one which comes and goes is seen. The words took it for the present state.

## Fix

`status` and the help of the metric `disk_failing` say that the disk has failed in the last minute. Only words changed, so there is no test.

## Cost

None.
