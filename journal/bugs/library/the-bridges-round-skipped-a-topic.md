# The MQTT bridge's round of retries skipped a topic

Found by a tester that had not written the code (a model), by reading. It then showed against a Mosquitto that takes one message at a time, on a played clock.

**How it showed.** An alarm and two devices' readings were refused. One of those devices was then permitted, and its reading was never tried again.

**Cause.** [The round](refused-alarms-starved-the-bridges-retries.md) moved past each topic that it offered, even if an alarm then took the place. Both kinds rest equally long, so it was the same topic every time. The first attempts to show it failed, as they let the two rests end at different ticks.

**Fix.** Retries compete for places as before. The places that a kind wins go to the first of its round, which moves on only by those. Stopping the round at the first that lost its place would let one late turn hold it for good.

**Test.** `clients/bridge_on_a_played_clock.py`.
