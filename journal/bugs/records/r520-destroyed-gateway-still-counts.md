# R520: A destroyed gateway counted for 12 minutes

Found by a developer (a model), as a limit of the rule for clear stamps.

**How it showed.** One of two gateways was destroyed. `get` and `status` went on calling a stamp clear whose other copies all lay beside the second.

**Cause.** A device asked the archives again only once a gateway had begun no round for ten minutes, and looked at that only at another's round.

**Fix.** It asks once that gateway has missed two rounds while another's have come. A gateway that answers by cable goes on counting. After an outage, each has a whole round in which to be heard.

**Options.** One missed round would have a lossy mine ask all the time. A new edition for each partner that drops off the cable would be quicker, but does nothing without a cable, and would void every seal just when a fall's alarms go up. Neither was built.

**Still open.** It counts for about 100 s. A gateway whose rounds a device does not hear is asked about only every six hours, or every ten minutes if the mine has just two. Far copies still wait ten minutes more (R925), as each short outage of a gateway would otherwise send every log down the tunnel.

**Cost.** While one of two gateways is off for over 100 s, stamps with no far copy are reported as exposed. Each device asks twice about each of its logs, nine minutes sooner than it did.

**Tests.** `tests/bugs/records/destroyed_gateway_still_makes_clear.py`, and `ArchiveDebt.ADestroyedGateway*`.
