# Forks without councils

A fork gathers a plain road of 50 hops in 13 to 17 s, for 19. But it was worse than today's successor in a sealed part with aftershocks, where 44% of stamps were tight for 54%, and at 20% loss. So it was left out.

**Status:** Not in the product. The code is [a patch](../../experiments/succession/README.md#forks), with its docs, tests and liar.

## The problem

On small frames a successor [goes to each reader by hand](../air/a-successor-among-stamps.md), and widths grow meanwhile. [An earlier build](what-forks-gave.md) of [the fork](a-successor-carries-on.md) had councils and new vehicles too, so it did not show what the fork gives by itself. This one has neither, and waits out the old lease as usual.

## What was built

| piece | how |
| --- | --- |
| the notice | An extra of about 15 bytes, or 19 for a fork with a new map. The reader supplies the parent. From the charter and the fork's age it guesses the four rulers, and so reads a claim that is named only by its check |
| founding | An orphan's first try is a fork, on small frames that are not slow. A later try is an ordinary successor |
| accepting | A member checks its slope, its bridge, the birth, and that it has run since before the bridge. Until it has joined, it states its ruler in the place of a former group |
| first lines | Derived from the charter, bridges and all. They last 16 s |
| falling back | A neighbour that has not joined in six rounds is told by hand |
| trails | A member logs its shift as a link to a device that no roster has. Without that, an inquiry could trace no stamp of a fork |

It adds about 630 lines to the device, and replaces nothing, as today's way is its fallback.

## Figures

All are simulated, on the mines of [experiments/spreading](../../experiments/spreading/README.md) with `sample_s=1`. *One group* is the seconds from the accident until 95% of sound devices are in one new group. *Answers* and *stamps* are the shares within 200 µs in their group, and *p99* is of the answers, over the next 60 s (50 s when sealed). Each cell gives the fork, and then today's way. Nothing was tuned on seeds 14 to 17.

| mine | seed | one group, s | answers, % | stamps, % | p99, µs |
| --- | --- | --- | --- | --- | --- |
| `long-road.toml` | 14 | 15, 19 | 94, 92 | 96, 94 | 246, 341 |
| | 15 | 14, 19 | 95, 93 | 97, 95 | 240, 316 |
| | 16 | 17, 19 | 95, 95 | 96, 96 | 294, 298 |
| | 17 | 13, 19 | 98, 96 | 98, 96 | 231, 267 |
| the same at 20% loss | 12 | **39, 25** | **52, 58** | **68, 72** | **980, 555** |
| `sealed.toml` | 6 | 28, 31 | **47, 60** | **44, 54** | 771, 978 |

The last two rows are one seed each, and runs of the sealed mine differ by about 5 points. No interval was wrong in any run. Both builds left the same number of stamps not clear in the sealed mine, which was 8. The busy road and the rockburst were not measured.

- **On the road** the fork is founded about 5 s after the deaths, and takes 5 s or more to cross. The design had 1.5 s for that.
- **At 20% loss** only two members were seen to accept, and nobody joined. Ordinary successors began at 10 s, and two of them were rivals.
- **In the sealed mine** the first form of the fork had reached nearly all by 22 s, but they stayed two to four times as wide as under an ordinary successor. We did not find why. The suspects are late lines, and a sweep that is laid out badly when a whole tunnel joins in one round.

## What failed on the way

| first form | what happened | now |
| --- | --- | --- |
| Lines that may have been told too early were dropped, the derived ones too | Only the founder joined. Every orphan then tried a fork of its own, and no group spread for 12 to 16 s | They are derived again, and no fork follows one that has failed |
| The bridge's error was 1.5 times the founder's own, plus 50 µs | After a shock of 5 ppm a member was 119 µs out of 83, and declined. The datum then needed an heir | The founder's, plus 30 µs, plus a shock over the bridge's span: about 150 µs |
| A fork and an ordinary successor ranked alike | One from across the gap overtook the fork by hand: 22 s, for today's 20 | A fork ranks first, and a founder waits up to eight rounds for one that it has heard of: 13 s |
| Only a founder near the old datum could fork | The sealed part got no fork | The notice can carry a new map |
| A fork's lines were never told in a hurry | Seed 11 had 80% of answers tight, for today's 91, and two sibling forks. The sealed mine had 30% | As for any group: 96%, with one fork, and 47% |
| Notices went on for 31 s | Ending them after eight rounds gave seed 11 82%, for 80 | Eight rounds |

Speaking out of turn on joining, as for other groups, changed nothing on seed 11.

**Wrong guess.** That the time to spread is what makes a mine wide. In the sealed mine, the widths after the group had arrived counted for more.

## What was checked

- Unit tests of each rule of acceptance, the notice and the trail pass.
- A seeded case passes, on four seeds. It has the liar `forge_a_fork` in each neighbourhood, a shock, two dead members and one that restarts.
- Sixteen real processes founded and joined a fork, with the form before the last two changes, and broke no promise. Both verifiers, unchanged, accept all 34 stamps that they made under it. In one other run they founded an ordinary successor, and we did not find why.

These are only argued:

- A member that declines still has a derived line. It has no ruler, so that bounds no time, and it states no lease.
- A member that has restarted is taken at its word on its old ruler, as a fork names no boots. So it says nothing of it.
- A liar can deny a fork by telling of a false one, which leaves today's way, up to eight rounds late.

## What is left

1. Find why the sealed mine stays wide, and why the founding failed at 20% loss.
2. Run the simulated tests and the linter. Neither has been run on the patch, and it has not been built whole on its commit. Make its seeded case require that a fork was founded, and that a record of one reached each verifier.
3. Run the fuzzer, whose target for the notice has only been compiled, and trace a fork's stamp in an inquiry.
4. Measure a hand-over from a fork. It shares no ruler with its heir, so beacons must carry both groups' claims.
