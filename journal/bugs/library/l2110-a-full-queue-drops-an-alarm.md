# L2110: A broker's full queue drops an alarm

Named by the author of [the bridge's pace](r2002-the-bridge-flooded-its-broker.md) (a model), and then shown on a default Mosquitto.

**How it showed.** A subscriber to `mine/#` was away for 1,100 readings. The alarm after them never reached it, and the bridge said nothing.

**Cause.** The broker acknowledges what it then drops.

**Fix.** The pace cures it for a subscriber that is there. For one that is away it is open. Retained alarms would keep only each device's last, and ring again at every new subscription. That was not built.

**Test.** `clients/full_queue_drops_an_alarm.py`, an expected failure.
