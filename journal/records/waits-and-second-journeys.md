# Waits and second journeys

Late stamps of fixed devices were waiting, or travelling twice. Curing that ended the losses in a fall within the stated capacity, and took `aftershocks` to an eighth of its late stamps. A dense panel's fell only by half, as its first minute's air belongs to the time.

Figures are simulated. *Late* is not clear 60 s after having a way out. A seed can move threefold with any change, so only large differences count.

## The problem

Every hop of the late stamps was traced. At most 2% of their time was on the air, and 22 to 61% in relays' queues. So the air's speed was not the limit.

## What was kept

Each row compares two builds that differ in that change alone, unless it says otherwise. Those seeds were tuned on.

| seen | change | where, and on how many seeds | late without | with |
| --- | --- | --- | --- | --- |
| One entry in twenty closed early, as evidence that it already had was counted again | count only new parts | `aftershocks`, ten | 829 | 298 |
| Stamps made twice as many calls as records | entries grow up to 2 s apart as exposure ages | the same | 829 | 238 |
| After a cut, holders uploaded a living neighbour's log | their grace begins with the first round | a refuge's drain: repeats | 399 kB | 11 kB |
| Entries went to a far holder and up the same ramp, and held the window | an upload waits for a far copy | `rockburst-district`, nine | 1,443 | 486 |
| A far copy waited 60 s for neighbours' lists. Others came back for evidence that their holder lacked | the survey is enough; an entry with no time brings its evidence. They were not run apart | 25% loss, four | 427 | 113 |
| Far copies of archived entries were up to half of the records' frames, and both share one rest | a relay holds them for up to 30 s while exposed ones wait. It was then limited to slow air, which cost nothing | one channel at six a second, seven | 126 | 15 |
| An upload that was overtaken could not be decoded | on crowded air none builds on the last, for 3% more bytes | at seven a second, four | 48, and 40 second journeys | 14, and 7 |
| In a panel, uploads stood 40 s before one gateway's radio while far copies took 9 s | a far copy once uploads take 25 s, if those are quicker | `small-dense`, two | 1,843 | 1,044 |
| A quarter of a small batch is overhead | a panel's device has one small upload out | the same, three, with the row above | about 2,100 | 1,433 |

The first four were found and measured on 0.7. Two of them needed mending:

- A liar that swallowed a far copy held up the upload until that timed out, which on crowded air is minutes. The upload now waits 30 s.
- The gap of 2 s doubled the share of stamps that wait over 2 s after a blast at 25% loss, to 13%. It is now only for a device whose last entry had three stamps, which gives 6.9%.

The panel's two rules need a crowd and 16 channels. Without that condition they made things worse on one channel, 73 late for 16, and at a crowded junction, 470 for 398, with two of the failed trials in as well. There a far copy takes the very air that the uploads wait for. I first allowed four channels, and R581's mine showed that to be wrong: three seeds had 942 late with the rules, 311 without, and 472 before any of this.

## What failed

The code is in [experiments/copying](../../experiments/copying/README.md).

| trial | result |
| --- | --- |
| no probes or doubts on crowded air, though their class made up to four calls for each of the records' | `small-dense` 2,482 for 2,529; 25% loss 267 for 113 |
| a far copy in place of a slow upload | 1,296, where both give 1,044 |
| a far copy once uploads take 12 s | 1,497 for 1,572 |
| six batches out for a busy device | no change in three mines |
| a relay in a crowd never takes a lost link for a fall. It did so 250 times in one run with none | 1,374 for 1,044 |
| records call in one cell of 6 at least, not 32 | 25% loss: 456 for 113 |
| senders take a slow upload for a sign that no air is spare | one channel: 106 for 126, where the relays' rule gives 15 |
| no trial uploads to an overdue gateway; entries 4 s apart; both | `aftershocks` at 20% loss, two seeds: 6,727, 6,874 and 6,323, for 6,908 |

## Wrong guesses

- That a batch came back because the gateway had missed the datum's lines. It had every one. The batch went on from the last, and a later one had got there first.
- That `small-dense` had hung. `Topology::apart` read the roster for each pair of far holders at each look, and now does so once.

## Results

These builds also have the changes for vehicles and relays of their day. No seed was tuned on, but for 41031 to 41033 in `aftershocks` and six of the twelve at 25% loss. Rows with a star are from before the gap was limited to busy devices. `aftershocks` then had 19, 51 and 0, and with liars 173, 50 and 31, so that limit may have cost something there.

| late stamps | seeds | before | after |
| --- | --- | --- | --- |
| `aftershocks` | 41031 to 41033 | 419, 1,070, 40 | 12, **174**, 0 |
| with two liars | 9901 to 9903 | 234, 167, 1,440 | **244**, 73, 124 |
| at 20% loss | 9901 | 4,853 | **2,421** |
| on four channels, with the panel's rules still on | 9901 | 6,803 | **6,917** |
| `dense-level`, to 300 s for 480 * | 41031 to 41033 | 1,671, 2,156, 1,219 | **699, 1,027, 515** |
| `small-dense`, to 230 s * | 9901 to 9903 | 1,139, 1,187, 1,102 | **730, 509, 324** |
| `rockburst-district`, to 540 s | 9901 | 354, the mean of nine | **188** |
| 25% loss, in all | 1 to 12 | 2,451 | 921 |
| one channel at six a second: late; old stamps lost * | 1 to 40 | 3,191; 132 | 77; 0 |
| at seven, its stated capacity: old stamps lost * | 9901 to 9906 | | 0, though two seeds had 591 and 335 late |
| at ten (R5): old stamps lost * | 9901 to 9903 | 1,567, 1,384, 1,411 | **425, 74, 90** |

## What stands in the way

- **First minutes.** In one `dense-level`, 176 of the first minute's 1,718 stamps got clear in it. The time had the air, and [giving records more costs the time](../air/the-first-minutes.md). Nine in ten of its late stamps are now from the first 100 s. Only a quicker first group can help those.
- **A panel's gateway** took 4.9 kB a second of the 4.8 that were offered, at 17 calls a message. So a backlog there hardly drains.
- **`rockburst-district`** had 44 late on seed 1 with only the first four changes, and 188 on one new seed with all. Those were not traced.
- **A crowded junction** (R252) takes 4 to 27 s for one message over one hop, for a minute or two after the time has come.
- **`aftershocks` at 20% loss** has a quarter to a half of its stamps late, and none of the trials above moved that by a tenth. On four channels it has two thirds, which was not traced.
