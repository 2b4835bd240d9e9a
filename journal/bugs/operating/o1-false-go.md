# O1: GO for a blast that must not be

Found by a reviewer of the code (a model).

## How it showed

GO for two devices in eras 119 s apart; without a dead device whose place had an accent, a long dash or a no-break space; for a device with a stalled disk; and on a revoked device.

## Cause

Only an older roster was an obstacle, and groups were compared by 16 bits. Places were split and folded as ASCII. The timekeeper never learns of a roster that revokes it.

## Fix

- Reports carry the roster's head and the whole group. A device must hold exactly the gateway's roster, which also fixes its era.
- If more devices than may be faulty hold updates that the gateway lacks, nothing gets a GO.
- utf8proc folds and splits places.
- A revoked device gives that as its reason, and no forecast. `wait` refuses on that reason, and `status` warns.
- The log reports a stalled disk as failing.
- One accuser that is shown to be no neighbour blocks nothing.

## What failed

A revoked device at first withheld its time. That broke its own earlier forecasts, five times in one simulated run. Its bounds are still right, so it keeps them.

## Cost

A longer report. With the group and the head in the tail, they were sent again around each device that had lost a neighbour, and
`trouble-small.toml` cost 25.8, 22.6 and 20.9 bytes a second on three seeds, against a limit of 20. As a part of their own they cost 17.9, 19.5 and 16.8. It was 17.1, 18.6 and 16.2.

## Test

`MineViewTest.NoGoAcrossErasWhicheverSideIsAsked` and those after it, `Words.*`, `Device.ARevokedDeviceRefusesToStampAndAssuresNothing`
