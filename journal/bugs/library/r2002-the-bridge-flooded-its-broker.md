# R2002: The MQTT bridge flooded its broker's queue

Found by a tester that had not written the code (a model), as a cost of [keeping 100 messages in flight](the-bridge-held-alarms-back.md). With a backlog of 4,000 and a subscriber that takes 20 ms a message, a default Mosquitto dropped half of ten alarms.

**Cause.** The bridge went as fast as the broker acknowledged. A PUBACK and the Receive Maximum speak only of the link to the broker, which acknowledges what it then drops for a full queue. To a publisher, a quick subscriber and a slow one look the same.

Only the last option was built. The others were reasoned about.

| option | against it |
| --- | --- |
| go by Mosquitto's counts in `$SYS` | They come every 10 s, need a right that a bridge seldom has, and are one broker's own. An abandoned session looks like a slow subscriber for ever |
| readings at QoS 0 | A subscriber that reconnects loses them |
| repeat each alarm after a backlog | Every control room gets them twice, and readings are still lost |
| a fixed rate | One that is safe for this subscriber falls ever further behind a mine of 60 readings a second |
| the rate at which events come | An archive is read at thousands a second |
| the rate at which they were stamped | One batch, or a surge of last week, sets it |
| **the lesser of those two, each as three of the last four spans reached it** | It takes 30 to 40 s to learn |

**Fix.** A bucket of 250 messages fills at 1.25 times that rate, plus 25 a second. A subscriber that cannot take the mine's own rate is beyond any bridge's help. Alarms may overdraw it by 650, which stays under the queue's 1,000, so they wait neither for the pace nor behind more than 250 readings in the broker. A message that is put off gives its place back. Verdicts now pass readings too, since a backlog lasts longer. Nothing more of paho is used.

**What failed.** The first version fell over 30 s behind 60 readings a second, on a host whose disk was overloaded. That run was not traced, and the code showed two causes. The cursor's file was synced at every turn of the loop, and now gets at most a tenth of the time. And the rate was the least of three spans, so one stall of the mine cancelled it for 30 s.

**Cost.** The 4,000 readings take 150 s. The 25 is a guess at a slow subscriber, half as fast as the finder's, and an option to replace it was [later deleted](the-bridge-fell-behind-a-mirror-on-a-timer.md). One that is slower than the pace, or away, still loses messages once its queue is full.

**Tests.** `clients/bridge_floods_the_brokers_queue.py`. `tests/stream/pace.py` keeps the pace from being too slow, with 60 readings a second to a broker 100 ms away, and plays eight other shapes of traffic.
