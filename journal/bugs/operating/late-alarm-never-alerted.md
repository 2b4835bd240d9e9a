# An alarm from behind a fall never alerted

- **Found by:** an independent tester of the fleet's tools (a model).
- **How it showed:** it reached the surface aged 635 s, past the rule.
- **Cause:** its age counted from any gateway.
- **Fix:** each gateway counts from when it first has it.
- **Test:** `fleet/alarm_behind_a_fall_never_alerts.py`, and `AnAlarmIsNewsOnEachGateway...`.
- **Cost:** a new gateway rings the day's alarms once.
