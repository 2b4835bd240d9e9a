# R2003: A fall near a busy gateway took old stamps

Found by a simulated case, [whose one seed had been lucky](../../lab/strict-again.md#a-lost-record-that-rested-on-a-lucky-seed).

**How it showed.** At six stamps a second among sleepers on one channel, a fall took stamps that were over a minute old on 5 seeds of 40, 132 in all.

**Causes.** A relay had only a leaf's share of the air. Far copies of entries that were already archived took up to half of the records' frames, and their rests held up the exposed ones. And an upload that was overtaken on its way could not be decoded, so it made its journey twice.

**Fix.** See [waits and second journeys](../../records/waits-and-second-journeys.md). The same 40 seeds lose none, and have 77 late stamps for 3,191. Some are still late, so a fall at the wrong moment could take those: that is R170.

**Test.** `records/fall_near_a_busy_gateway_and_dead_end.py` and `records/falls_near_a_busy_gateway_take_few.py`; `Relay.OnSlowAirClearRecordsWaitForExposedOnesButNotForEver` and `Crowding.AnUploadThatIsOvertakenNeedsNoSecondJourney`.

**Cost.** On slow air, a copy of what is clear can wait 30 s longer at each relay.
