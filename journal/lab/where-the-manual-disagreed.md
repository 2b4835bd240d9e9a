# Where the manual disagreed

A reader found 24 places where the documents of 0.7 disagreed with each other, or with what the product is for. They now agree, but in about half of them the product still misses a promise, and the manual says so.

## Problem

The reader was a model that had written none of the code. Most of its places had one cause: a page described what the product did as a limit, while another page promised more. The easy cure is to lower the promise. We kept each promise, and called the difference a miss. A page was changed to match the product only where it had described an earlier design.

## Each one

*Mended* means that the product had been fixed since 0.7. *Words* means that a page was wrong or unclear. *Miss* means that the promise stands and the product falls short.

| | the disagreement | outcome |
| --- | --- | --- |
| 1 | Every event is to be within 200 µs, but the README gives 232, and the guide to installing waits for 20,000 | Miss. The README now calls its figure one, and the guide says why it waits for more. Smaller mines' misses have markers, such as S60 and S180. The 232 µs has none, as it takes 4,100 processes. A lone device has no time because it cannot check its counter |
| 2 | Halves should be about 40 ms apart after six hours, but the half-width is 12 s | Words. One is a drift, and the other a proven bound. A part that is cut off must allow for the other's slewing at 480 ppm |
| 3 | Time never runs backward, but for a new era | Stands. The exception needs the disk and every neighbour that knew the era to be lost together, and then nothing holds the last time |
| 4 | One liar is tolerated, yet can take others' time away | Miss: S7, S940 and S967. The overview, the bound and the page on recovery name it |
| 5 | The proof assumes more than the promises do. Such wrong answers "count as bugs", but are listed as what no design can tell | Words. They are both, and each keeps its marker. The overview's list of them was out of date, and has gone |
| 6 | Tight within 240 s of the power's return, or up to twenty minutes | Miss, on Linux hosts with no feed. It has no marker, and is among the untested. See [blackouts on two crystals](../time/blackouts-on-two-crystals.md) |
| 7 | A failing disk needs one other within four hops, or three neighbours | Words. One disk was the earlier rule, and [broke promise 3](../bugs/time/empty-disk-goes-back-within-an-era.md). The daemon's page now points to the rule |
| 8 | Clear in 60 s, but first minutes, lone gateways and backlogs were excused | Miss: R170, R220, R221, R252 and R1911. Each is now called one. [Far fewer stamps are late](../records/waits-and-second-journeys.md). The backlog of a long cut is among the untested |
| 9 | Two limits of a long cut miss promise 4, or one | Words. Only the backlog does |
| 10 | Two liars in a parted datum cannot prolong its lease, but could understate its margin | [Mended](../bugs/time/u14-parted-liars-better-a-lease.md), unless the sound members run 0.7 |
| 11 | A gateway cannot hide dead devices, but its word is taken for a whole stretch | Words. The changelog speaks only of claimed restarts. The page on watching now says what a liar can still hide, and until when. With no survey it can hide more, which is among the untested |
| 12 | Each line of `events` has the timeline's caution, but some are unjudged or withheld | Mended: cautions come by default. The page now says "each judged line" |
| 13 | No order rests on trails, but hindsight time does | Mended, and words. An order rests on its issuers' own trails and the voters', within the roster's allowance, and on no other device's. V190 is of the gap with trails alone |
| 14 | A daemon that is held up keeps its assurance, or may answer wider | Partly mended: `wait` assures only what the daemon has published. That a slew could still stretch the interval is a bug of the product, so the command's page keeps its promise |
| 15 | A capture is as tight as it was then, or wider after a restart | [Mended for answers](../bugs/library/o391-capture-after-a-restart.md). Stamps still miss it. The manual called that a known issue, but no list had it. It is now S2150 |
| 16 | A key is stamped again only with no holder in reach, or beside one | [Mended](../bugs/records/l1900-retry-waits-behind-a-backlog.md): the answer is then "in doubt". An alarm is still signed, and marked |
| 17 | Delivery waits for one gateway, or two | Words. The header left out that an alarm needs two |
| 18 | A count of copies is true, but counted one that was not kept, and a destroyed gateway | [Mended for `get`](../bugs/records/get-counts-a-copy-that-was-never-kept.md). `status` and `mine` ask nobody, so they lag by up to 96 s. That is a miss, among the untested |
| 19 | Nothing is erased on a copy that may be gone, but a reading of retired records lasts 30 hours | Miss, by the code. No list had it, and it is now among the untested |
| 20 | A mine can be upgraded a device at a time, or goes in one visit | Mended from 0.7, whose radio 0.8 keeps. Stores of 0.3 do open. It is the time that a direct upgrade loses, which is S41 |
| 21 | The authority cannot quietly change the past, yet decides what is covered | Words, mended earlier. The roster shows each such decision |
| 22 | The precaution was to keep within the capacity, under which stamps are late too | Miss: R170, R220, R252 and R581. The README says that this is not enough, and the table of capacity names the crowded junction as a miss |
| 23 | A breach is a bug on any seed, but the tests allow one seed in ten | Miss: R170 and R220. Such a seed fails. The allowance is the cap on an open bug, and is now called that |
| 24 | It is meant for blast crews, but is "not ready for safety use" | Stands, and is true while no real radio has been tried and stamps can be lost |

## What could be tried

None of these was built.

| miss | idea | cost |
| --- | --- | --- |
| 15 | The new start signs evidence in which the member's own ruler is exact, as the last start had it | Both verifiers must accept that from a device that is no member now |
| 18 | Report the age of the oldest word that "clear" rests on, or end a gateway's word when another on its cable misses it | The second helps only where a gateway is left |
| 19 | A device's question makes the gateway ask its mirror to read that segment again, and it answers only then | A round trip and a reading for each erasure. With `collect`, devices could erase only during a visit |
| 2 | A lease pledges a lower limit on slewing while no feed is admitted | A change to the votes, and a slower return to true time |

## Wrong guess

That whatever a page called "a known issue" was on the list. The stamp of a capture had left it when its answers were mended.
