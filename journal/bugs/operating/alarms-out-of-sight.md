# Alarms were out of sight, or marked as seen unread

- **Found by:** an independent tester of the pages (a model).
- **How it showed:** a scrolled page showed no new alarm, a double click marked eight, and a shed one went in silence.
- **Cause:** the page only mirrored the gateway's list, at its top.
- **Fix:** new alarms are pinned to the window, count as read only after a second, and stay until seen. Repeats go last.
- **Test:** `test_no_alarm_is_out_of_sight...` in `tests/control_room`.
