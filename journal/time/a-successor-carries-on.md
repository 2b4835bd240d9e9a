# A successor carries on

A successor that fits one beacon, and a council of nine that ends the old lease, should make a mine tight about 20 s after it loses its datum.

**Status:** Not in the product. It was [built and measured once](what-forks-gave.md), and that code was lost. [The fork alone](forks-without-councils.md) is kept as a patch. The models and the evidence's fields remain.

When two of a datum's four members die, the mine is wide for over a minute. We designed a succession that should take about 9 s for group intervals and 20 s for mine-wide ones. The successor is a *fork*, whose whole charter fits in 27 bytes of one beacon. A *council* of nine devices then ends the old lease early, and the voters grant a new one as usual. It needs no signature and no saved state. It is model-checked. This page has the design and its estimates, and [another](what-forks-gave.md) has what a build of it gave.

## The problem

In the rockburst of 8,000 devices, 27% of the first minute's stamps were within 200 µs mine-wide, and 50% within their own group. Smaller mines showed three causes.

| cause | cost |
| --- | --- |
| A new group is about 200 bytes, which go to each reader by itself | 19 s on a road of 50 hops, and 35 s among vehicles. Widths grow by 15 µs/s meanwhile |
| A dead datum looks like one that is cut off and still answering, so its lease is waited out | 66 to 84 s |
| A new group lays its sweep again | 210 devices changed slots 800 times in 20 s |

No design can take less than about 6.5 s: 3.4 to notice, 1.5 to found and 1.5 to sweep.

## The first trials

These were quick patches to the simulator. They passed charters and decisions through tables, where no liar could reach them.

| change, by itself | result |
| --- | --- |
| A successor's members continue the dead rulers, so that three bytes announce it | One group in 9 to 12 s, against 18 to 36 |
| Five of eight devices sign the lease over to one heir | Tight mine-wide answers in the first minute rose from 16-21% to 91-96% |
| Keeping slots | 70 moves, against 800 |
| Sending the winner's lines ahead at a heal | One group in 10 to 14 s, against 14 to 19 |
| Noticing sooner; keeping room for lines | No steady gain |
| Rulers spread over the mine (modelled) | Up to twice as wide |
| A standby datum (on paper) | It still waits out the lease |
| Six members (on paper) | They survive two deaths, but do nothing for a part that is sealed in |

So the gain was clear. Neither of the first two was safe as it stood, and the rest of this page is what became of them.

## The fork

Each member takes its raw counter and only *shifts* it, so that it reads 64 s at the group's birth. The founder puts all four slopes in the charter, and a member refuses a slope that it would not have chosen. The first lines then follow from the charter, and are never sent.

The charter also says that those lines, drawn back 20 s, were within a stated error of the parent's time. Each member checks that before it accepts. Every device knows its own counter at that time, so it has a baseline for each new ruler at once. That is a bridge with nothing to send, and `bridges.pml` still covers it.

| option | verdict |
| --- | --- |
| Continue each dead ruler, with an offset and a slope | Each copy adds an error of rate. With 1 ppm of bias and up to 5 of noise, a ruler left its rating after 37 forks, and after 4 in one case of ten. A sound member that continues a liar's ruler is also spoilt, while that liar may hold another seat |
| Rulers that read group time | No error builds up. But they are no longer rated counters, which the bounds, the proof of headroom and both verifiers assume |
| Raw rulers, with short first lines | About 50 bytes, so two beacons at each hop |
| A short name now, and the charter later | Stamps would have no evidence in the seconds that matter, and a liar can search for two charters with one short name |
| **Shifted rulers, and the whole charter against the parent's** | The name is the usual hash. A shift changes no rate, however many forks there are |

A fork names its members without their boots, which saves 32 bytes. So a member that restarts must not fit a second ruler under the same name. It cannot, as it accepts only a fork whose bridge it saw in this boot.

## The council

The council is the four members and five *guards* beside them.

1. Each seat says in its beacons that it **backs** the datum. A device that hears five do so notes the time. Others take that time from two neighbours.
2. A lease counts only for a **term** of 12 s after the last backing that its holder knows of.
3. A seat that moves to a successor **closes** the old datum, and backs it no more. That too is passed on by two neighbours.
4. Six closings leave three seats and one liar, who are not five. So a successor's member that knows of six knows when the old lease ends. It puts that in place of the voters' pledges to the parent, as it already does with its own margin.

Nobody inherits anything. That a datum is closed is a plain fact, which two rivals may both know. The voters' quorum still picks one of them, so a seat has no choice to remember. Pledges are no wider than before, as mesh time only moves to a group that a quorum has voted for.

The proof needs only that the five whom one device hears hold at most one faulty device. They are its neighbours, so that is the usual assumption. Nobody need hear the whole council, and each side of a cut may have its own liar.

### Why not hand the lease on

That would save the votes' trip, of 2 to 10 s. But the old lease's holders need about as long to let go, so little of that is gained. It would cost signatures, a promise on disk, wider pledges for every later group, and a budget for chains of heirs. A signature can also be made in advance. A liar could sign a closing, recover, and leave it for the next liar to use.

Leases of 20 s would need no council. They need over three times the votes, in every calm hour. We did not try them.

### Nine seats, not eight

`experiments/succession/councils.py` tries every datum at one spot, every two dead members, and every surviving seat as a mute liar. Links lose nothing. This is a straight tunnel with four neighbours each way, like the portal where the rockburst's datum is.

| | five back and five close, of eight | five back and six close, of nine |
| --- | --- | --- |
| datums that stay backed through any one cut | 0 of 16 | 16 of 16 |
| two dead: the successor hears enough closings itself | 83 of 96 | 63 of 96 |
| or is told of them by two neighbours | 96 of 96 | 96 of 96 |
| with a liar too: it hears enough itself | 176 of 576 | 64 of 672 |
| or is told | 344 of 576 | 424 of 672 |
| cases with a liar in which two sound devices still span the gap | 312 | 408 |

With eight, a cut through the middle of a datum on a loop would put the whole mine in holdover. Today it does not.

Wherever the survivors were still joined through two sound neighbours, the closing got through. That held at junctions too, and with three neighbours each way. The rest are mines that the deaths have split: 39% of cases with a liar, and 20 of 24 with three neighbours and none. No rule helps there, and the lease is waited out. So it is when a fall buries four seats, or three beside a liar.

### Lapse, or widen?

We first had a stale lease widen at 100 ppm after 8 s, which is gentler than holdover's 531. We guessed that the successor would be exact by 17 s. `arithmetic.py` showed otherwise. For all that a member can prove, the two times may be parting at about 50 ppm, so such a slope catches up slowly.

| exact after, with the closing at 6 s and votes at 12 s | least | median | most |
| --- | --- | --- | --- |
| widening after 8 s | 17.8 s | 22.3 s | 27.5 s |
| **lapsing after 12 s** | 19.0 s | 19.5 s | 20.3 s |

Widening also needs three more rules. Lines must keep 100 ppm in reserve, or mesh time breaks its limit of 480. It must still lapse after about 24 s, as a liar's line stops anybody from bounding the parent further ahead. And stale holders must agree with the heir about anchors. A lapse is ordinary holdover, and needs none.

### What it costs

Any lease that can end early is worth less to a device that is cut off.

- A part that is sealed in goes into holdover after about 10 s, where today it has 42 to 62 s. Its mine-wide half-width after a minute is about 25 ms, against 2 to 12. Its group interval is not affected.
- Where the new lease comes later than about 15 s after the deaths, the rest of the mine is in holdover until it does. With no bounds on true time, that is at least 20 ms.
- A mine-wide forecast is tight for at most 10 s.
- Recovery in 10 s is out of reach, as the term alone is longer.

So slow radios, and places with fewer than nine devices, have no guards. They keep today's lease.

## Counterexamples

We found these by reasoning, and then had a model or a script confirm each. The names are the switches that take the rule out.

| without this rule | what happens | switch |
| --- | --- | --- |
| A seat backs only a datum that was backed in the last 20 s | A liar closes, and recovers. A minute later another closer turns liar, and with three others they are five. That is inside a lease of 62 s, even if sound closers keep their word for ever | `NO_GAP` |
| Closings count only in a successor's first 30 s | The same, with a lie that is stored for a minute | `NO_DEADLINE` |
| Each successor counts afresh | The same, by way of a rival | `NO_FRESH_COUNT` |
| A seat backs nothing old for 58 s after it starts | It forgets that it closed | `NO_WAIT` |
| The same, in place of a promise on disk | One old disk and one liar are both allowed, and are two | `TRUSTS_DISK` |
| A backing is dated by the oldest of its five words | Words from before a closing are counted after it | `NO_EARLY_DATE` |
| Mesh time leaves the parent no sooner than the votes come | A voter has only just dropped a pledge to the grandparent, on finding the parent within reach. The heir is further away | `NO_VOTE_FIRST` |
| Only a pledge to the parent is cut short | A rival's lease still runs | `NO_OTHER_PLEDGES` |
| The span of a parent's and an heir's times lapses with the heir's lease | The heir is closed in its turn, and mesh time leaves the span | `NO_END_TO_SPAN` |
| A voter with an empty disk goes by a lease only as far as its term | It takes the parent's lease as a bound on a vote that it gave the heir | `NO_AGE_AHEAD` |
| The name covers members and guards | Two datums, or two councils, have one name | `NO_MEMBERS_NAMED`, `NO_GUARDS_NAMED` |
| A member fits one ruler for each name, after the birth, from its own past | It fits another, after a restart or a replay | `NO_ONCE`, `NO_PATIENCE`, `NO_BIRTH_FIRST`, `NO_OWN_PAST` |

Our first model of closing passed, and proved nothing: a slip meant that no lease was ever cut short. `FIND_EARLY` showed that, by failing to find one.

## The searches

All are exhaustive. Times are on one core of a busy machine.

| model | size | states | seconds | in the tests |
| --- | --- | --- | --- | --- |
| `council.pml` | 7 seats, 2 faulty at once | 771,878 | 11 | yes |
| | 9 seats, 2 dead, 1 faulty | 317,885 | 4 | yes |
| | 9 seats, 2 faulty at once | 4,023,509 | 78 | |
| `leases.pml` with `CLOSING` | a chain of 3 groups | 365,519 | 3 | yes |
| | 3 sound voters and a faulty one | 1,536,599 | 14 | yes |
| | restarts, failed saves and empty disks | 443,349 | 4 | yes |
| | a chain, with restarts and failed saves | 2,863,277 | 14 | |
| | a chain, with empty disks | 7,794,703 | 50 | |
| `forks.pml` | | 886,059 | 7 | yes |

`NO_AGE_AHEAD` fails only in the chain with empty disks, which is `SOUND=1 FAULTY=0 GROUPS=3 APART=2 RESTARTS=0 LEASE=4 CLOSING LOSES_DISK`.

The models are joined by argument: `leases.pml` assumes what `council.pml` proves. They also assume that a word from two neighbours is true, as lines do, and they leave out anchors. That one liar cannot block is only a count of seats, and nothing here shows how the design fares on a lossy radio.
