# A broker that hung up at one alarm stopped the MQTT bridge

Found by a tester that had not written the code (a model), with a proxy and with RabbitMQ 4.2.5.

**How it showed.** MQTT lets a broker refuse a message by ending the connection. After one alarm of a sensor that the access list lacked, nothing more of any device was published.

**Cause.** After a hang-up the next message went alone, but nothing came of what that showed. The same one went first again.

Only the last option was built. The others were reasoned about.

| option | against it |
| --- | --- |
| put off the message that went alone | Each new message of that sensor costs two connections, so one a second still stops the rest |
| and connect again at once | A forbidden backlog becomes a storm of connections |
| bar its topic | One reading that is too long bars that device's readings for good. An ordinary outage delays an alarm |
| **suspect its topic's messages of that length or more** | More state |

**Fix.** After a hang-up, as many messages go alone as were on their way. One that is alone at a hang-up makes a suspect, which delays nothing, as the link may have failed. Suspects go last and one at a time, and any answer to one clears its topic. At each further hang-up the bridge names the topic, and treats its suspects as refused for 2 s, then 6 s, and so on up to 10 s for each suspected topic.

**The same end by another way.** Paho 1.6.1 catches only `ConnectionError` on its socket. A hang-up under TLS can raise `SSLEOFError` from a write, which would have ended the bridge. Any `OSError` there is now a hang-up.

**Cost.** Finding a refused topic takes up to three connections, a second apart, and messages that were on their way can come twice. After an ordinary outage up to 100 messages take a round trip each, alarms first. A right that is granted is noticed within 10 s for each suspected topic.

**Tests.** `clients/hang_up_at_one_alarm_stops_the_bridge.py`. `clients/hang_ups_hold_the_bridges_backlog_up.py` has a forbidden backlog, a long reading and TLS.
