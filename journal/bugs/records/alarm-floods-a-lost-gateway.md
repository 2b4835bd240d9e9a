# One alarm flooded the way to a lost gateway

Found in a trace of [a backlog among restarts](../../records/a-backlog-among-restarts.md), where a device sent one batch of alarms ten times in a second.

**How it showed.** A call had found a gateway, which was then lost, and another archive took the alarm. In the test its device sent 1,272 to 2,556 messages in the next minute, in the class of alarms.

**Cause.** Once every gateway in reach had the alarms, their turns were forgotten, and so was that of the gateway which the call had found. It still lacked them, so each look, every 50 ms, began its turn afresh. Alarms have no window.

**Fix.** Its turn is kept until it runs out. The device then sends 6 to 8 messages.

**Test.** `Alarm.ThatOneArchiveHasGoesOnlyNowAndThenToALostGatewayThatACallOnceFound`.
