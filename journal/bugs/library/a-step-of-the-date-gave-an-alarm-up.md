# A step of the date made the MQTT bridge give an alarm up

Found by a tester that had not written the code (a model).

**How it showed.** An alarm waited for a subscriber, and the host's date was set back by a minute. The bridge gave it up at once, and not after ten minutes.

**Cause.** The ten minutes were counted on the date, so that they could outlast a restart. A step either way ended them. So would an outage of the broker or the bridge, after which the subscriber is most likely to be late.

**Fix.** They are counted on the monotonic clock, only while the bridge runs and is connected, and are no longer saved. The monotonic clock alone would have left the outages. The bridge now reads the date nowhere.

**Cost.** A restart begins the ten minutes again, which only repeats an alarm that nobody has heard.

**Tests.** `clients/step_of_the_date_gives_an_alarm_up.py`, and `clients/bridge_on_a_played_clock.py` for an outage and for the end of the ten minutes.
