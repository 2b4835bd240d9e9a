# Comparing two stamps through the links between them

A survey from one issuer through the logged trails bounds a nearby gap to 15 to 49 µs, where intervals give about 300.

**Status:** Partly replaced: that gap [stands beside the proven one](../../docs/pairs.md), and no order rests on it.

## The problem

Two sensors 150 m apart were compared to about 270 µs, like two at opposite ends of the mine, and to over 1 ms after a collapse. Nearly all of each interval is the way from the datum, which both share.
At 5,800 m/s, that doubt is metres in a tremor's place.

## Options

| design | verdict |
| --- | --- |
| Make sensors rulers in the live survey | 23 to 56 µs, but about 5 bytes of every beacon for each. Not built |
| Trace both stamps to the datum | a trace is wider than the stamp: 389 against 134 |
| Interpolate along each link, and add up | pays for the shock of every device on the way. Not built |
| **Survey from one issuer at each logged instant, and interpolate once** | built |

The prototype surveyed the whole mine from each origin. A timeline asks for thousands of pairs, so the product takes only the devices on a way that is at most two hops longer than the shortest. A pair costs about 0.2 ms in a mine of 220.
Rows are ordered by their intervals first, and trails are read only where those cannot tell, or for the gap to the row above.

## Whose account of a link

Both ends log each link. It was tempting to use either account alone, which would also rebuild devices whose journals are lost. But a liar can log a link to anybody, and would then second a liar in another neighbourhood. So both ends must name each other.

The first build took the hull of the two accounts, so that a forged journal alone could narrow nothing. That missed the target. The overlap gained far more than expected, probably because a trail is made before the frames after its instant are in both ways, and the two ends lack different ones.

| p99 in a blast from 0.4's trails, at hops | 1 | 3 | 5 | 10 |
| --- | --- | --- | --- | --- |
| intervals | 329 | 327 | 320 | 317 |
| each device's own account, two ties (prototype) | 63 | 84 | 102 | 128 |
| the same, four ties (prototype) | 36 | 72 | 100 | 128 |
| hull, four ties | 43 | 86 | 112 | 158 |
| **overlap, four ties** | 35 | 45 | 61 | 94 |
| dense trails: hull | 15 | 25 | 34 | 55 |
| **dense trails: overlap** (other seeds) | 14 | 22 | 30 | 48 |

Where the accounts do not overlap, the hull still counts, so one forger cannot take a link outside the other end's account.

**The price is an assumption.** A trail is signed up to two minutes after its instant, so two neighbours that are faulty in turn could both forge one round. The hull would not cure that, as both ends of a link may take a turn.
Only countersigned timestamps would, at a signature for each link. So the basis says what it rests on, and counts only where it is the narrowest. A first version let the lower hash decide between two trails for one round, which a forger can search for. Now neither counts.

## Journals that are forged later

A test rewrote journals after a blast. Two neighbours of one issuer, or that issuer alone, claimed a link to the other issuer six hops away. The gap then missed the truth by 14 to 21 µs.
We had called the issuers sound because a stamp rests on its issuer anyway. That was a wrong guess: a stamp is held by its client and two neighbours within a second, but a journal can be signed anew for as long as a cut lasts.

| cure | verdict |
| --- | --- |
| Use only the records' own evidence | safe, but 290 µs. `compare` now gives this beside the tight gap |
| Use only trails that an archive had within 60 s | within the live assumptions, but gives nothing behind a fall, or from 0.4's archives, which are the two cases that matter. Not built |
| Have neighbours countersign trails | they can sign anew in their turn, too. Not built |
| **Believe the issuers' counters, but not their journals** | built |

The ruler's accounts became one source among its neighbours' sources. The other issuer's result is held against the best of its neighbours' accounts of it: if it forged, they did not. Its intervals are held against theirs in the same way.
A link to the ruler that the ruler did not log no longer counts. Before, one liar could use such a link to make every true way look too long, and so take the tight gap away.

It cost almost nothing. On one new seed the blast's p99 was 14.9, 22.8, 30.3 and 48.7 µs at 1, 3, 5 and 10 hops, and calm stamps with no dense trails had 29, 63, 66 and 106. None of 18,000 gaps missed.

**Two forgers that bear each other out cannot be caught.** Two devices that both log a link leave the same journals whether the link was there or not, and the journals are all that is left of it. The same holds for a vehicle alone.
So that part stays an assumption, a known issue and an expected failure.

## Results

On two new seeds of the district's deepest branch with a blast and a collapse, and one of version 0.4, 51,000 gaps were held against true time, and none missed. [pairs.md](../../docs/pairs.md) has the table.
Vehicles get 47 µs in the blast and 66 after the collapse.

Ties by the two issuers' own intervals help where no links join them. Across a lasting cut they took the p99 from 16-21 ms to about 6, and the median only from 840 µs to 720. What they gain after a lost datum with no cut was not measured apart, as links then do better within 32 hops.

## Dense trails

One every second gains 2 µs over one every two, and one every four loses 5. An entry's signature and first trail cost more than the next ten, so two seconds it is. A further trail takes about 20 bytes.

The triggers were the hard part.

| trigger for a loss | dense bytes in 400 s, beside about 470,000 of other trails |
| --- | --- |
| two neighbours with no opened beacon for 5.5 s | 455,000: it fired in calm, and each time called most of the branch |
| three, or half, that are not heard at all | 175,000 and 191,000, nearly all for the real collapse |

A neighbour that is heard but has no room for an echo had counted as lost. One lost neighbour was never tried: by the loss model that happens somewhere within call every half minute.
A burst is judged against the device's own rate, as a busy device passes any fixed count all day.

Beyond 15 hops from a collapse, on the side that keeps its datum, nobody is called. Pairs there get 30, 52 and 70 µs at 1, 3 and 5 hops, unless their stamps are urgent or a burst.
