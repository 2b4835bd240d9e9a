# A holder's new stamps waited for a vehicle's whole backlog

Found by a tester that had not written the code (a model).

**How it showed.** After a heal, one new stamp of the vehicle's lead holder was in no archive after 150 s, while 1,185 entries of the backlog arrived.

**Cause.** New entries passed a backlog only within one log. Between logs, the oldest went first.

**Fix.** A log that owes over 64 entries, or whose first is two minutes old, goes after those that can still be in time. The same stamp arrives in 7 s.

**Test.** `records/new_stamps_wait_behind_a_vehicles_backlog.py`, and `Crowding.AHoldersNewStampPassesAVehiclesBacklog`.
