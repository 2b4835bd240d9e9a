# C7: one volume stopped all archiving

Found by a reviewer of the gateways (a model). After `sudo meshtime collect`, or under a suspended reader, no device's records were archived. In the
second case the mine read Healthy.

## Cause

Root kept the folders that it made. The writer retried one batch for ever, and waited a minute for each lock.

## Fix

Folders that root makes inside an archive go to its owner. At first that held for every folder, and a tester of the fixes (a model) showed that it gave
away root's new keys.

Failure is kept for each volume: its batches are refused, it is tried again every 3 s, and
`status` and `mine` name it. The gateway waits 20 ms for a lock, and holds a busy volume's batches for 10 s. After a failure it writes a probe, and
only if that fails does it withdraw the whole archive.

## Test

`KeptArchiveTest.AVolumeThatFailsIsNamedAndHoldsUpNoOther` and `AVolumeThatIsHeldOpenHoldsUpNoOther`; `tests/bugs/host/root_adds_to_an_archive.py`.

## Cost

A reader that holds one volume for over 10 s, while that device has records to send, makes the mine unhealthy meanwhile.
