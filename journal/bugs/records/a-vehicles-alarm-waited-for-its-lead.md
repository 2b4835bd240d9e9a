# A vehicle's alarm waited for a lead that had lost it

Found by a tester that had not written the code (a model), on real processes.

**How it showed.** Vehicles raised alarms behind a cut, and were switched off. One fixed device restarted with an empty disk before the heal. The 9 alarms of 24 that it led took 47 to 66 s from the heal, and the rest 3 to 8. A mute liar in its place did the same.

**Cause.** The second holder leaves an entry to the lead while that is heard: for 30 s, 150 s on crowded air, and ten minutes in a jam. That rule made no exception for alarms.

**Fix.** It leaves an alarm to the lead for 10 s, on any air.

**Test.** `records/vehicles_alarm_waits_for_its_lead.py`, and `HandOver.AnAlarmIsInTimeThoughItsVehicleIsDestroyedAndItsLeadKeepsNothing`.

**Cost.** On crowded air a vehicle's alarm can make one more journey. A plain stamp whose lead has lost it still waits as long, and is reported as exposed.
