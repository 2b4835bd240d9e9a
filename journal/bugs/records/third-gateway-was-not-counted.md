# An alarm never crossed a cut cable in a mine of over 20 devices

Found by a developer (a model), by reading.

**How it showed.** With gateways 0, 1 and 25, and the last off the cable, an alarm from device 3 did not reach it in 30 s. With 19 in place of 25 it did.

**Cause.** Two archives end an alarm's urgency unless the roster has a third gateway. The count of gateways stopped at two once 21 fixed devices had been seen. The cases of cut cables had not met that order.

**Fix.** It counts to three.

**Cost.** With fewer gateways, a device reads each new roster to its end.

**Test.** `ArchiveDebt.AnAlarmCrossesACutCableThoughTheThirdGatewayComesLateInTheRoster`.
