# An alarm was shown at the wrong device and place

- **Found by:** an independent tester of the fleet's tools (a model).
- **How it showed:** after a merge or a move. A revoked key's alarm also had no mark.
- **Cause:** its number was looked up in today's roster.
- **Fix:** its entry names the roster, as in the timeline.
- **Test:** `fleet/alarm_names_another_device.py`, `alarm_moves_with_its_sensor.py`, `revoked_key_raises_an_alarm.py`.
- **Cost:** the map still rings the device's present position.
