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
| Two fresh lines that report no quorum refute two that claim a lease | The likeliest. Sound members report that 45 s after the last vote, and a lease lasts 62 s. It belongs in `renew_grounds`, so that old records verify as before. Not yet tried |

None stops two liars from bending their lines together.

## Test

Open: `suspects/parted_liars_forge_a_lease.py`
