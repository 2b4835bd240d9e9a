# A refill rang old alarms, and pushed out a new one

- **Found by:** an independent tester of the fleet's tools (a model).
- **How it showed:** 16 old alarms were shown as new. Sixteen tremors also displaced a gas alarm.
- **Cause:** a device kept 16 by arrival, and one that was shed counted as new.
- **Fix:** only the limit of 1,024 remains, which sheds repeats first, by signed time. Those that have left are remembered.
- **Test:** `fleet/old_alarms_push_out_a_new_one.py`, and `TremorsDisplaceNoGasAlarm...` in `alarm_board_test.cpp`.
- **Cost:** up to 512 kB more in the file.
