# Holding devices to "beyond a fall in a minute"

The lab watches each finished write, and calls a stamp clear once two copies have over 20 devices between them.

## Problem

The checker knew only whether a record could be read after the run. It excused any loss once two neighbours were dead too, whether or not they held the record, and whatever its age.
`dead_end_keeps_its_records` lost 20 to 40 stamps that were over two minutes old, and broke no promise. The archive's delay hid another gap: `gateway-tunnel.toml` archived 42% of its stamps in 120 s, but only 4% had their witnesses.

## How the lab knows

| option | verdict |
| --- | --- |
| Ask the device | That is the claim under test |
| Search all disks in each round | Its cost is disks times stamps times rounds, and processes cannot do it |
| Watch each finished write, and each batch that the archive takes | Chosen. One piece of code serves both modes, and sees a liar's disk as it is |

Everything else is worked out after the run, from those steps and the events.

## What "beyond a fall of 20" means

| option | verdict |
| --- | --- |
| Five hops | That is 10 devices where each hears two each way. Version 0.4 counts so, and in 5 of the sweep's first 60 seeds some stamps never got clear |
| No 20 devices nearest one point hold every copy | In a grid those are a disc of three devices' radius, so a neighbour would count as far, though a fall along one drive takes both |
| Two copies with over 20 devices on the shortest way between them | Chosen. No connected 20 can then hold both, in any shape |

## When it is owed

The minute runs from when the device has a way out, so a stamp that was sealed in is owed again after the heal. Cuts, dead or paused devices, full disks and liars close a way, and nothing else excuses.

Capacity is judged as a queue, since a mean rate would excuse a burst too long and its aftermath not at all. A device's stamps of one second count once: they share an entry, and one busy sensor must not excuse its district.
Past the capacity the device must still say that its stamps are exposed, which 0.4 could not.

## What it found

Once copies went by rules, 9 of 12 small working mines still had stamps that were late within the capacity, and in two a vehicle understated its exposure.
Making those fail every run would have turned the sweep of faults into one expected failure, which guards nothing. So they fail `mines`, and other runs count them.

## Tests

`promises_test.cpp` doctors a history for each rule, beside the nearest one that is allowed. `journeys_test.cpp` does the same for the geometry.
