# S188: A gateway takes fewer stamps than usual

Found in the lab by a model that was working on 0.5.

**How it showed.** One tunnel of three delivered 19 stamps a second of 24. One dense level of three delivered only half of its stamps within two minutes.

**Cause.** Not traced.

**Fix.** None, so it is open. [Sharing the air](../../air/sharing-the-air.md) has the trials that were made on that tunnel.

**Test.** `radio/busy_tunnel_reaches_its_gateway.py`, an expected failure.

With the ledger and the map of the tunnels, 48 seeds of the tunnel all pass, so its expected failure is gone. The dense level was not tried again.
