# `collect --free` erased an alarm that a gateway was still owed

Found by an independent tester of the core (a model).

**How it showed.** Two deep gateways took an alarm behind a fall, and a collector then freed its sensor. After the radio healed, the portal never showed it.

**Cause.** The collector took any one archive's copy for delivery.

**Fix.** It also keeps whatever the device still holds as urgent.

**Cost.** With three gateways or more, an alarm is not freed in its first ten minutes.

**Test.** `tests/bugs/records/freed_alarm_never_crosses_the_cut.py`.
