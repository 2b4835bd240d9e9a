# Refused alarms starved the MQTT bridge's retries

Fixed (L3202). Found by a tester that had not written the code (a model).

**How it showed.** Four sensors that the broker's access list lacked had 25 alarms each. Of a permitted monitor's 40 alarms, first sent while nobody subscribed, 35 never came.

**Cause.** [Turns](a-stuck-sensor-held-up-the-bridges-alarms.md) also ordered the retries, and a failed try does not change a turn. So after each rest the same 20 lowest took all of the broker's places.

**Fix.** A try always moves a message to the back. Retries go round the topics, as a broker refuses and subscribes by topic, and within one the longest due goes first. Each message that gets through also lets two more of its topic go, by turn and with no rest. So a topic that works again drains at the full pace, and a broker that fails again costs two tries for each success.

| option, by reasoning | against it |
| --- | --- |
| longest due first, as before turns | At 20 tries in 2 s, 3,000 refused alarms hold another up for five minutes |
| a failed try takes a new turn | That device's next new alarm would wait behind a stuck sensor's backlog |
| one success frees its whole topic | Messages that are refused for their length would all go again at each success |

**Cost.** With 100,000 messages put off, choosing 100 takes 14 ms, and 340 ms if only 20 of them are due.

**Test.** `clients/refused_alarms_starve_the_bridges_retries.py`.
