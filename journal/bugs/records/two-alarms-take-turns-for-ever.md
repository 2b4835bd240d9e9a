# Two alarms took turns with no rest, and a device hung

Found by an independent tester of the core (a model), in one recorded storm.

**How it showed.** A device of the lab stopped answering, and spun for 27 minutes. A debugger showed it starting an alarm's request, which ended at once, again and again.

**Cause.** By reading, and then by a unit test; the core file was not decoded. An alarm stopped counting as sent once the gateway of the *latest* request had it. If each of two gateways had the alarm that the other lacked, each request released the other alarm. With no answers, that filled the table of open requests. A request for which there was no room failed in no time, so the loop never waited.

**Fix.** What a gateway had before a request is no answer to it. And a request that finds no room fails a moment later, so that no caller can spin.

**Test.** `ArchiveDebt.TwoAlarmsThatAreOwedToDifferentSilentGatewaysRestBetweenTries`.
