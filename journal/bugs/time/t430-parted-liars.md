# T430: Two liars in a parted datum forge a lease

Fixed: of four members, a device now needs a third before it believes a lease. Found by an independent tester of suspected faults (a model).

## How it showed

Falls parted a datum two and two, and cut its loop off from the voters. A member on each side claimed a lease, and sound intervals missed by up to 72 µs. The simulator showed it on four seeds of four.

## Cause

A device took a lease on the word of two members. Once parted, two may be liars. The datum lives on round the loop, and was still followed 84 s after the fall.

## Options

| idea | outcome |
| --- | --- |
| Ask for three once two say that they are parted | Not built. It passes this script, but not a split of one and three |
| The longest lease among those that report no quorum | Changed nothing, as the liars said that they had none too |
| No longer than the second-shortest lease of those that report no quorum | Breaches fell from 1,185, 1,569 and 844 to 0 on three seeds. It was kept as a patch, and then dropped for the three faults below |
| Three members' word, always | Not built. Members take turns to speak, so every first lease would wait for the third |
| Two members' word, and a third that reports the lease too or still hears a quorum | Chosen |

The patch's faults were found by reading it again:

- It copied the second-shortest line's terms into the longer lines. If that line was a liar's, one liar had made three lines say "exact".
- It needed two sound lines. With a member dead, there is only one.
- It acted only once the refuting lines had come. A forecast made before then would have gone back to the forged lease.

The chosen rule only shortens leases, and is a function of the four lines alone. A member that reports a quorum consents until the end of its piece. It reports none 45 s after the last vote, so that piece ends before the lease does, at 62 s.
Records hold the shortened lines, so neither verifier changes.

## Cost

| simulated, one seed each | before | after |
| --- | --- | --- |
| `field-tunnel`, `upkeep`, `slow-radio`: p99 half-width and holdover | | the same |
| `rock-fall`: tight answers | 74.6% | 74.6% |
| `district-heal`: tight answers; holdover | 62.3%; 29.7 s | 63.9%; 24.3 s |
| `district-datum-lost`: tight answers; holdover | 82.4%; 0 s | 82.4%; 0.5 s |

A sweep of 200 new seeds from 7300001 gave no wrong interval and no broken forecast. Three failed in their service: one with late copies, and two that fail in the same way without the rule.

A liar beside a dead member can now end the parent's lease when the dead one's last word does. The hand-over is under way by then.

## What remains

Two liars in a parted datum could still understate a margin that a sound third grants, or tell different lines to different sides. No liar of the lab does either, and the bound's assumptions name it.
Two that bend or drag their lines broke no promise on one seed.

## Test

`LeaseOfThree.*`, `suspects/parted_liars_forge_no_lease.py` and `suspects/parted_liars_forge_a_lease.py`. The lab's forger now claims a quorum too.
