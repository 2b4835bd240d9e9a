# Other programs' load shut an alarm out

- **Found by:** an independent tester of the clients (a model).
- **How it showed:** alarms got no stamp, or waited, and `wait_delivered` raised.
- **Cause:** the daemon dropped unread connections as idle, and kept those that had hung up. Look-ups had no reserve. The library queued alarms behind readings.
- **Fix:** idle means nothing to read, 256 spare connections take all but ordinary stamps, and a hung-up one is freed. Look-ups have a reserve, and are asked again. Alarms pass both queues.
- **Test:** `clients/busy_threads_shut_an_alarm_out.py`, `flood_makes_wait_delivered_raise.py`, `alarm_waits_behind_its_own_batch.py`, `alarm_waits_behind_other_threads.py`, `timed_out_calls_shut_out_every_client.py`.
- **Cost:** up to 512 descriptors for clients.
