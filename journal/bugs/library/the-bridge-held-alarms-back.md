# The MQTT bridge held alarms back, hung, and lost one

Found by a tester and a reviewer that had not written the code (models), against Mosquitto 2.0.11.

| how it showed | cause | fix |
| --- | --- | --- |
| With the broker 100 ms away, an alarm waited two minutes | One message for each round trip | Up to 100 are in flight, or the broker's Receive Maximum |
| One refused doubt blocked every alarm | Messages went strictly in order | Each waits in an outbox by itself, and alarms go first |
| One long reading hung it for good | Mosquitto's PUBACK had the reason 0x95, at which paho's thread died | The bridge runs paho's loop itself, and paho sees no reason code |
| A broker that wants a client's name was unusable, and some would refuse a reconnection | The name was empty, and Clean Start was set only once | Each connection is a new client, with a name |
| An alarm was lost while the subscriber reconnected | "No matching subscribers" counted as delivered | It is said, and an alarm is repeated for ten minutes |

## Letting alarms pass

| option | against it |
| --- | --- |
| a follower and a cursor for each topic | One follower can see an event as sound and another as in doubt, and then neither tells the doubt |
| read ahead into memory | A broker can be down for a day |
| **read ahead into SQLite** | A second file |

The cursor's own file still stays before everything that waits, so it means what it did. No verdict passes an earlier message on its event.

An alarm with no subscriber is not repeated for ever, as a broker may say so of a message that a rule of its own has taken.

A bridge with no user now tries MQTT 5 first. At first it fell back on 3.1.1 after any failed connection. Another tester hung the broker for 25 s, and the bridge then spoke 3.1.1 for good, and lost an alarm. It now falls back only after three refusals in a row, for one connection, and says so (`clients/bridge_falls_back_and_loses_an_alarm.py`). That was [not enough](a-proxy-made-the-bridge-fall-back.md).

**The speed had a cost, R2002.** With a backlog of 4,000 and a subscriber that takes 20 ms a message, a default Mosquitto's queue of 1,000 overflows, and half of ten alarms were dropped. The old bridge was too slow for that over a long link, where its alarms waited for minutes instead. The broker acknowledges what it drops, so the bridge cannot see it. It now [paces a backlog](r2002-the-bridge-flooded-its-broker.md).

## The reason codes

Paho 1.6.1, which Debian 12 has, has no public way to a PUBACK's reason, and without that a refused message is lost unseen. The bridge used to override a private method. It now takes the socket that `on_socket_open` hands it, and notes the reasons as that is read. That still assumes that paho reads with `recv`.

**Test.** `tests/stream/alarms.py`.
