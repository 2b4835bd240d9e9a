# T430: Two liars in a parted datum forge a lease

Found by an independent tester of suspected faults (a model).

## How it showed

Falls parted a datum two and two, and cut its loop off from the voters. A member on each side claimed a lease, and sound intervals missed by tens of microseconds. The simulator shows it on four seeds of four.

## Cause

A device takes a lease on the word of two members. Once parted, two may be liars. The datum lives on round the loop, and was still followed 84 s after the fall.

## Why it is open

| idea | why it was not built |
| --- | --- |
| Always ask for three members' word | A liar and one dead member would end the lease |
| Ask for three once two say that they are parted | It passes this script, but not a split of one and three |

A third idea was built, as [a patch](../../../experiments/leases/unrefuted-lease.patch) to commit `3ab60a09`: a lease is no longer than that of two fresh lines that report no quorum. Sound members report that 45 s after the last vote, and a lease lasts 62 s.

| simulated | before | with the rule |
| --- | --- | --- |
| breaches, parted two and two, seeds 1 to 3 | 1,185, 1,569 and 844 | 0 |
| parted one and three | 204 on seed 2 | 0 on three seeds |
| eleven other scenarios with falls or lost votes | | it acts only in the one with forged leases |

Those runs let the others' leases be one vote longer, which a liar could use. The patch drops that. It was then run only with a sound member dying too (three runs, no breach), and on seven of the eleven, where it never acts. Its own case has not been run.

A first form changed nothing. It took the longest lease among those with no quorum, and the liars said that they had none too. Two liars that bend or drag their lines broke no promise on one seed, as a hull of three lines still holds a sound one.

It is not in the product: no sweep or tester has tried it, it may delay the end of holdover after a heal, and it leaves the firmware 32 bytes.

## Test

Open: `suspects/parted_liars_forge_a_lease.py`
