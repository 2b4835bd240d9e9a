# An alarm left the page at a restart

- **Found by:** an independent tester of the promises (a model).
- **How it showed:** the second of two alarms was in the archive, and on no page.
- **Cause:** the board was saved at most every 2 s, and never rebuilt.
- **Fix:** it is saved at a stop, a failed save is tried again, and a start reads back from the archive's end. Holding each batch until the board is saved was not tried: delivery would wait for a second disk.
- **Test:** `recorder/alarm_leaves_the_page_at_a_restart.py`.
- **Cost:** a thread reads up to a day of stamps, or a million items, at a gateway's start.
