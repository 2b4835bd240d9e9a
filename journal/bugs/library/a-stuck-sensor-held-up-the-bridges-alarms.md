# A stuck sensor held up the MQTT bridge's alarms

Found by a tester that had not written the code (a model).

**How it showed.** One sensor raised 3,000 alarms while the broker was down. Another device's gas alarm then waited 84 s, though it was called delivered.

**Cause.** Alarms left the outbox in order of arrival, and past the first 900 at [the pace](r2002-the-bridge-flooded-its-broker.md).

**Fix.** Each alarm is given a turn as it comes: one more than the last that waits under its device and label. The first under a label takes the count of that device's waiting labels, so a sensor that puts its reading in the label gains nothing. The lowest turns go first, among retries too. One label's alarms keep their order.

**Cost.** Alarms of different devices can reach a subscriber out of their order of arrival. Their times say which was first.

**Test.** `clients/stuck_sensor_holds_up_the_bridges_alarms.py`.
