# The MQTT example dropped an alarm

Found while 0.6 was being made. Who first saw it was not recorded.

**How it showed.** An alarm with a label and no data was never published, and the cursor moved past it.

**Cause.** The example skipped every event that had no data.

**Fix.** It publishes urgent ones, with an empty reading.

**Test.** `clients/mqtt_example_drops_an_alarm.py`.
