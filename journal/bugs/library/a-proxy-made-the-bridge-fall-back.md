# An outage behind a proxy made the MQTT bridge fall back, and lose an alarm

Found by a tester that had not written the code (a model).

**How it showed.** A broker was restarted behind a TCP proxy. After one outage in four the bridge spoke MQTT 3.1.1, in which nothing says that an alarm had no subscriber. One that came before the control room was back was lost.

**Cause.** The proxy accepts a connection and closes it, which the bridge took for a refusal of MQTT 5. Every fourth try was 3.1.1, and lasted if the broker happened to be back by then.

| option | against it |
| --- | --- |
| fall back only on the CONNACK that 3.1.1 prescribes for a wrong version | A broker that cannot parse the newer CONNECT just hangs up, and would be unusable. Not built |
| never fall back once the broker has spoken 5 | It does nothing for a bridge that starts during the outage. Not built |
| **ask again once the broker is known to be up** | A first connection to an old broker takes 7 s, where it took 3 |

**Fix.** The first connection by 3.1.1 carries nothing, and only shows that the broker is up. The bridge falls back if three more tries of 5 then fail, and 3.1.1 works again at once.

**What failed.** At first all of that was done for every connection. With an old broker that [refuses by hanging up](a-hang-up-stopped-the-bridge.md), the second case below took 222 s. A broker that hangs up with messages on their way is now called back once in the same version, and it takes 71 s.

**Left.** A broker that is up for just the fourth and the eighth try still gets 3.1.1, and the bridge says so.

**Tests.** `clients/outage_behind_a_proxy_loses_an_alarm.py`, and `clients/hang_ups_hold_the_bridges_backlog_up.py` for a broker that has only 3.1.1.
