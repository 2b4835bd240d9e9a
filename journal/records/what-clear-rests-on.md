# What `clear` rests on

A far holder proves its copy when a client asks, and silence gives null.

**Status:** Partly replaced: a client is now told only [what is said after it asks](one-meaning-of-clear.md), and with no survey the reports go by [lists of neighbours](one-map-of-the-tunnels.md).

## A far holder's word

A far holder was asked for proof each two minutes, so `get` could say clear for that long after it had lost its disk, or if it had never kept anything.

| option | why not |
| --- | --- |
| two far holders side by side | a hop and an answer more for every batch, and still wrong once a fall takes both |
| proofs each 45 s | as many messages as the copies themselves on an idle battery, and still wrong for 45 s |
| say no while the word is old, and ask meanwhile | every first `get` of a sound stamp would raise a false alarm |
| **ask when a client does** | kept: it costs nothing until somebody wants to know |

A proof serves for 2 s, so a thousand `get`s cost a few journeys. Within that time it stands for the holder's other entries too. A silent holder gives null, not no.
A new holder is also tested after 5 s, which leaves time to replace one that keeps nothing. Health still learns of a wiped holder only at the next batch or proof.

## Loops with no survey

Marking junctions on the way is not enough: a plain stretch of twenty can end beside its start. Passing on distances to all devices within a fall would work, but takes about 600 bytes
of unacknowledged broadcast in a grid, and errs towards "far" until it has converged. The survey already holds that fact, so without one `clear` is null. Health still counts such a copy.

## Two short copies

Storms of faults on daemons found a stamp called clear on a span of 17. By reading, the cause is that lists of neighbours lag around a healing cut, so two neighbours on one side seem opposite, and
two ways in one direction were added up. Now the ways must share no device, and the survey must put their ends as far apart as their lengths say.

The same storms left stamps stuck after a heal: both sides had been tried, and no single way was long enough. Pairs were completed only in branched mines.
Completing them in straight ones took a storm's stuck stamps from 154 to 7. For those seven, a side is now done again once it leads further.

## A lost issuer

Each request for a receipt says how far the log has left its neighbours, in a byte or two. A witness saves which places it signed for past that. A set of what is *not* owed would have made every old store send all that it holds.
The issuer is lost once no neighbour's list names it. Without a least silence of 40 s, cold starts gave up to 29 false sends in a mine of 80. Both witnesses send, as each has only its own receipt.

## A holder with a broken clock

It signs before anybody has flagged it, so avoiding flagged holders cannot be enough. If exactly one of two receipts fails to bear the entry out, a third is asked. If both fail, the entry is at fault, and nobody is.
The extra holders showed an old waste: a holder asked all its neighbours, at each scrub, for archived copies that everybody had erased.
