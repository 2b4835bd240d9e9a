# Alarms were aged by the host's clock

- **Found by:** an independent tester of what the code relies on (a model).
- **How it showed:** after a restart, a set clock dropped a new alarm, and a slow one rang an old one.
- **Cause:** the file held `CLOCK_REALTIME`.
- **Fix:** a saved age is a lower bound, which the stamp's signed time raises once the gateway has mesh time.
- **Test:** `review/alarm_is_dropped_once_the_clock_is_set.py`, `review/old_alarm_is_new_after_a_reboot.py`.
- **Cost:** until then, ages leave out the time that the gateway was off.
