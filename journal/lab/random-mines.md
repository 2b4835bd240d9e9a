# What random mines found

The first 300 random mines failed 18 times where fixed scenarios had passed, and each cause was traced.

**Status:** Partly replaced: its rules for founding gave way to [a few](../time/founding-by-few-rules.md).

The fixed scenarios passed with no promise broken. The first 300 seeds of `meshtime-lab sweep` then failed 18 times, mostly on a
mine that never mended. Each cause below was found by tracing a failing seed's proposals, refusals and votes. A change to the device
changes what a seed does, so a seed that passes again is weak evidence; the count over thousands is the measure.

## Wrong answers and false flags

| seed | what happened | cause | remedy |
| --- | --- | --- | --- |
| 6662 | a mended device gave bounds that missed true time by 1 ms | Its counter ran fast while it had one neighbour. It blamed that neighbour, and kept fixes from before the fault | When every live link is contradicted, drop all fixes and silent links. Dropping the fixes alone failed a direct test: they were rebuilt from the old links |
| 1181 | the same, for a jump at the instant of a cut | the neighbours just lost still counted as bearing the clock out | a contradiction stands until they have fallen silent |
| 3484 | a mended device stepped its clock back 0.2 s | the remedy for seed 722, below, fired 150 s after the jump, when the device was held to its promises again | it fires only within 60 s of a fresh fix that bore the clock out; later, the clock slews |
| 7136 | a mended device missed true time by 3 ms | It was cut off while it distrusted its clock, and afterwards made a fix from frames timed during the fault | only neighbours heard after that probation are sources |
| 51567, 52375 | a mended device missed true time by up to 15 ms | Its crystal broke and mended while it was paused or alone for over a minute, and it then answered from its old fixes | after 54 s that no neighbour has witnessed, all fixes are dropped. The price is that a lone device no longer holds over |
| 45358 | a mended liar was accused | behind 49 ms of added delay, each link baseline was drawn through the last, which kept the lie alive | a sample that wide is no baseline |
| 210, 4564 | a mended liar was accused | frames that waited through a pause contradicted fresh ones a minute later | old suspicions lapse, and a link is forgotten after 48 s of silence |
| 104, 807 | a lying feed, or a vehicle with a broken clock, was never flagged | the feed was outvoted inside its own device; nobody checked links to vehicles | the feed's own word is sent; links to vehicles are checked |

Seed 2500, a false flag 62 s after a `garbage` liar mended behind 37 ms of added delay, was seen once and not explained.

A counter that jumps while its device hears nobody cannot be noticed by anything until a neighbour returns, so such a device stops answering before its 60 s of grace could end.

## Mines that did not mend

| seed | cause | remedy |
| --- | --- | --- |
| 144 | a datum's member that had been cut off was barred from its own group | it may return on fresh news |
| 294 | a voter that restarted before the first certificate waited for ever | it waits a fixed time |
| 281 | a mended liar's absurd counter stayed in its neighbour's link | the link is reset |
| 236, 380, 609 | Devices restarted before their clocks were set, founded a group on their calendars, and outranked the rest. Voters were pledged to a time 0.2 s away, 500 s of slew | The time is saved at the first binding certificate. A group without a quorum that keeps another time is founded again on the remembered one |
| 4928 | remembered times and rates disagreed, so every founding was refused | the tolerance grows with the wait |
| 2816 | a rate measured across 51 ms of added delay outran what voters could sign | a rate that no average of oscillators could have is not used |
| 2925 | a datum of two, founded in a staggered start, stayed that thin until a member broke | a thin datum fills up |
| 555 | a quorum in 80-byte frames is longer than the transmit queue, which dropped the same votes each time | gossip is paced |
| 80, 796 | tolerances meant for 30 s lines were applied to 90 s lines | they grow with the span |
| 333, 567 | in a handover each device chose parent or successor by width, so two groups stood for a whole certificate | all keep to the parent while it is heard |
| 131, 899 | a liar in a thin datum put first settings of the clock seconds out | the first setting waits for a narrow bound |
| 80 | a vehicle on a lossy radio forgot each link after four lost beacons | it keeps them three times as long. Over seven seeds its wide answers fell from 12% to 9% |
| 205, 722 | a counter jumped during a pause or cut, and the clock then slewed for a quarter of an hour | a clock further from mesh time than any slew could take it is treated as broken |

## Where the checker was wrong

It demanded flags that nobody could justify: for a 54 us step behind 11 ms of added delay (seed 359), and for a rate fault of 2 ppm
(seed 9120), which two sound crystals rated for 1 ppm shocks can show. Both now count as only tolerated.

## What is left

The seeds that still fail are in [the sweep's page](../../docs/sweep.md). The sweep's limits were not moved for them.
