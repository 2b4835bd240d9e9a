# O540: A lying gateway showed the dead as well

Found by a model that read the manual for unlisted bugs.

## How it showed

A device died, and a faulty gateway said by cable that it now reported there. Three minutes later it still read as well on a sound gateway.

## Cause

A report is proven only to the gateway that takes it.

## Fix

In part. A gateway's word is set aside if no neighbour still names the device, and more than may lie have told other gateways that they have lost it.

A liar that also speaks for a neighbour looks just like a fall between two gateways, and only the device can tell those apart. So the gateway asks it, with the question that a GO uses, which no gateway can answer for it. After two calls with no answer, the other gateway's word on who hears it is set aside.

| who asks | outcome |
| --- | --- |
| `mine`, `metrics` and the page, as they judge | Not built. A fall leaves its edges contested for good, so every scrape would spend the ration that a GO needs, and wait up to 20 s |
| The daemon, every two minutes for each contested device | Chosen. It needs no change of any protocol, and a sound fall never reads as unknown |
| Anybody, at random | Too slow: at eight a round, eleven hours for 8,000 devices |
| Nobody, with reports that every gateway can check | A signature or a hash chain in each report, which costs air |

That found only the first device of a dead stretch, as no living one misses the others (O1202). So the doubt now spreads from a disputed device to those of the same gateway that lie beside it, that anybody has lost, or that nobody hears. They are asked in turn. Distrusting the whole gateway would be simpler, but one device that is carried off would then blank a sound district.

A device that has just started is excused for 200 s, until its neighbours name it. A liar could claim a start, and so hide all the dead for that long, again and again. Now that claim too is set aside once the device has failed two calls.

Where all the neighbours of a whole stretch report to the liar, nothing is contested. Each row then names the gateway whose word it is.

## Test

`guards/lying_gateway_shows_the_dead_as_well.py`, `guards/lying_gateway_says_that_it_hears_the_dead.py`, `guards/lying_gateway_shows_a_dead_stretch.py`, `RollCallTest.*` and `Starts/DeadStretch.*`.

## Cost

A fixed device that is carried off while it runs can read as silent until its new neighbours name it.
