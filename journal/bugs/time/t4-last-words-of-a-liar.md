# T4: A liar's last words second the next

Found by a reviewer of timekeeping (a model).

## How it showed

A liar was cut off, and another began 0.1 s later. False lines spread, and intervals missed by 3.7 ms.

## Cause

Two tellers of a line, or two claims, may be up to 20 s apart. A cut can come between them.

## Fix

Partly fixed. A word is safe only if its teller is heard again after the second has spoken. So news can cross a hop no faster than A, B, A, and a sweep has only A, B. That holds for any word that is not signed by its source.

| cure | working-district, seed 1 | kept |
| --- | --- | --- |
| none | p99 171 µs, most tight after 85 s | |
| A line needs each teller to be heard since the other told it | 7,918 µs, twice the frames, and 12 devices with no time | only for a line that contradicts its member's last |
| The same, with 700 ms of grace | 174 µs, 85 s | |
| The same, with 90 ms | 174 µs, 88 s | yes, as an eighth of a round, which is 71 ms there |
| Claims count until their sender has missed a turn | 172 µs, 85 s | yes, and so for bounds that are passed on |
| Claims count for 200 ms | 173 µs, but 102 s | no. Until a sweep has formed, two sources need never speak that close |

So the window falls from 20 s to an eighth of a round for lines, and to a round and a quarter for claims. A gross lie in that one round contradicts the kept fix and is dropped, and the first liar has no say in the next.

A poor radio pays more. `late_link_beside_a_liar.toml` before its liars begin, with 25% loss, as medians of 15 or 16 seeds:

| rule | p99 | most tight after |
| --- | --- | --- |
| neither | 189 µs | 55 s |
| lines alone | 191 µs | 76 s |
| claims alone | 218 µs | 68 s |
| claims alone, for a round more, which lets the lie through | 197 µs | 60 s |
| both | 214 µs | 76 s |

Beside liars it was far worse. With one in each thin neighbourhood and a quarter of the channels faded, holdover went from 4% to 33% on one seed, and from 49% to 70% on another. There a device has just two sources, and seldom hears both in one round.
But a flagged neighbour is the neighbourhood's one fault, so beside one the old 20 s stand. The first seed is then at 5%. To use that window takes three liars and two cuts.

### The wide cure

It was built, as [a patch](../../../experiments/last-words/README.md). A line needs each teller to be heard since the other told it. A device surveys from the claims of the last round, and only of neighbours that it has heard since. There are no tips, and no exception beside a flag.
Bounds on mesh time that are passed on after a blackout would need the same, and were left. The open test passes with it.

| working-district, seed 1, 620 s, no steady stamping | p99 | tight | time frames a second | promises |
| --- | --- | --- | --- | --- |
| without | 148 µs | 100% | 2.08 | kept |
| lines alone | 408 µs | 70% | 2.88 | 4 calm devices are left with no lease for 34 to 37 s of 315 |
| claims and tips alone | 1,126 µs | 13% | 2.07 | kept |
| both | 1,333 µs | 13% | 2.89 | 3 such devices |

Of the sweep's first 100 small mines, one loses its time. Eight of the fault tests' scenarios of liars fail, six of them as the rate moves by over 1 ppm.

So it was undone. It costs more than width: lines cross a hop in a round, and the far end of a mine hears of a lease too late. It gives up 200 µs in every district, always, against two liars that time their words to a cut within a round.

Nor is it a whole cure, and there is none. A radio receives one frame at a time. Let two liars be cut off and healed in turn, so that each is in reach only while it sends, or is sent to.
They are never neighbours at one instant, and the device gets exactly the frames that two sound neighbours would send. So does any number of them. A device that is right in that run believes nobody in the other, and has no time.
Any rule must assume that a neighbour stays one for some while after it is heard. The windows above are that while, and the wide cure only trades it for the assumption that no cut heals within a round.

### The lease alone

Two narrower cures were built too. Each treats some lines in `Peers::believed` as it does one that contradicts the last, so each teller must be heard again.

| working-district, seed 1, no stamping | none | a line that lengthens the lease | a line that gives a lease after none |
| --- | --- | --- | --- |
| in calm: p99, and share that is tight | 147 µs, 100% | 432 µs, 69% | 146 µs, 100% |
| cold start, 99% tight after | 75 s | not in 450 s | 86 s |
| two members are lost, and later a cut of 70 s: holdover with a quorum | 16% | | 27% |
| 99% tight after that cut heals | 75 s | | 90 s |

Nearly every line lengthens the lease, so the first costs what all lines do. The second is free in calm, but slows every recovery by a round for each hop, and the whole mine is already late there.
It would stop two liars from making a lease out of nothing. They could still lengthen one that runs, or forge the claims under it. Neither was kept.

These were worked through, and not built:

| idea | why not |
| --- | --- |
| A finer pairing of claims than the patch has | It still adds a round of age at each hop. That is about 6 µs a hop with shocks of 5 ppm, or 240 µs at 40 hops |
| The wide cure in small mines only | It is cheap where all hear the members themselves, and there it cures little |
| Pass news on at once, and believe it when a second wave confirms it | The confirmation is news too, and two more liars can forge it |
| Three tellers | Two cuts make way for three liars |
| Be strict only beside a known liar | The first can lie in its last beacon alone |
| Members sign their lines | It is sound, but 64 bytes more in frames of 116, and does nothing for claims |

A tip still rests on a neighbour's having been named within 20 s.

## Test

`tests/bugs/time/liar_just_cut_off.toml`, `Peers.TheTwoMustSpeakWithinOneFaultAndTheFirstMustStillBeHeard`, `Timekeeper.TheLastClaimsOfALiarThatIsCutOffSecondNoOtherARoundLater`; for the rest, `Peers.DISABLED_TheLastWordsOfANeighbourThatIsGoneSecondNoLease`

That last test is the expected failure T660.
