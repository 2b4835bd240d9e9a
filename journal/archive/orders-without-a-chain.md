# Orders without a chain

Each order in a timeline now rests on its two rows alone, so no third device can turn it. A simulated accident lost six of its 35 million orders, and takes as long as before.

## The problem

A row inherited what came before the nearest row that came before it. That is right if all three issuers are sound, but the promise names two. [One liar reversed two sound stamps](../bugs/verdicts/a-liar-turned-two-sound-stamps.md).

## Options

| option | outcome |
| --- | --- |
| Chain only where both links are on one scale | Not built. It is sound, but needs a list of open rows for each scale, and notes order rows on no one scale |
| Compare every pair | Not built: a million rows |
| For each set of scales, the latest end so far | Not built. Each row would ask every set, and a long archive has thousands of groups |
| For each block of 2^n rows, the latest end on each scale that all share | Chosen. One odd row spoils only the blocks that hold it, and is compared directly |

## Figures

121 simulated devices, a fall that kills two members of the datum, and 8,414 stamps. Then 200,000 made-up rows, a fifth of them sealed, in `arrange` alone. Times are of the processor, from one run on a busy host.

| | chained | by blocks |
| --- | --- | --- |
| accident: pairs that cannot be ordered | 9,843 | 9,843 |
| accident: pairs that were not searched | 154,094 | 154,100 |
| accident: `timeline` | 4.3 s | 4.5 s |
| a row each 1 ms: time, and open rows above each | 1.3 s, 0.6 | 1.5 s, 0.6 |
| a row each 2 µs | 9.3 s, 979 | 6.8 s, 1,075 |

## Cost

About 240 bytes a row while it is arranged. A row with only a group's time no longer follows other groups' rows through a neighbour that has both. The chain stays in both verifiers, only to check earlier bundles.
