# A revocation stopped the MQTT bridge's readings

Found by a tester that had not written the code (a model).

**How it showed.** A geophone with 4,000 plain stamps was revoked, and every other device's readings stopped for 147 s. A day's stamps would have stopped them for hours.

**Cause.** Each stamp got a doubt, and doubts had every place of [the pace](r2002-the-bridge-flooded-its-broker.md) before any reading.

**Fix.** After a burst of 100, only 12 verdicts a second pass waiting readings. That is half of what the pace has to spare, so readings keep up at any rate. Equal turns would have left a mine of over 33 readings a second falling behind. Dropping doubts on stamps that were never published would hide them from a subscriber that has those stamps by another way.

**Test.** `clients/revocation_stops_the_bridges_readings.py`.
