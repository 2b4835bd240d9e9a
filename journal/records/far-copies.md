# Moving records away from a fall

Two receipts come from the furthest neighbours, and a far copy goes through relays that keep nothing.

**Status:** Replaced by [one replicator](one-replicator.md) and [the rules for getting clear](clear-of-a-fall.md), which kept both ideas.

This describes the code up to `56562c3`.

## Problem

Copies went to the nearest neighbours, because few devices can talk over the issuer there. In `rock-fall.toml` that lost 1,589 issued stamps.

## The first two holders

A device knows no position, but it can learn whom each neighbour hears. An accident that takes the issuer and both holders must take about
all the neighbours that the three have in common, so the issuer makes that set small. We first thought of the largest union of their
neighbours. By that measure a near neighbour at a junction beats a far one in a tunnel.

Far holders cannot hear each other, so their answers can collide, and each has four neighbours that cannot hear the issuer.

| `experiments/copying/junctions.toml`, wait at p99 in ms | everyday | blast |
| --- | --- | --- |
| nearest holders, no far copy | 23 | 290 |
| furthest holders, no far copy | 35 | 365 |
| furthest holders and a far copy | 39 | 369 |

We pay that. Turning to a nearer holder after two failures was a little quicker in a blast on the field radio, but half of its rounds fail, so both
copies often ended up on one side. Even remembering who had failed lately did harm: after a blast's first entry the far neighbours all looked bad, and eight small
falls lost 10 to 22 stamps in each of four seeds. A stamp now waits for a pair that spans six devices, until the better ones have failed 16 times each.
That took a blast among junctions from about 4 s to 5 s.

## The far copy

| way | for | against |
| --- | --- | --- |
| Each holder stores, and passes the entry two hops on (not built) | four transfers; goes on after the issuer dies | seven copies; nobody learns that a link of the chain was mute; too short at a dead end, where people work |
| The issuer sends through relays that keep nothing, and the last device signs | four copies; the issuer knows what is safe, and can go round a bad relay | about eleven transfers |

We built the second. By our count the first would take a little over half the air.

What went wrong on the way:

- **Timeouts fed on themselves.** Batches that were only queued were sent again, and 3,104 of 8,807 timed out. Patience now follows the
  last round trip, and a relay that gives up says so.
- **Hops are not distance.** Poor links and detours made hops short, and five of them could end inside the fall. Each relay now counts how many of its
  neighbours the next cannot hear. That also gives a dead end its extra hop with no special case.
- **We blamed air time, and it was the windows.** On the field radio far copies took about 6% of the air, yet doubled stamp waits. Sleepers share
  about eight usable windows a second, and senders that cannot hear each other all start in the same ones. That carries three calls a second, and far
  copies alone asked for two or three. Each sleeper now has four windows of its own in a round, for 0.03 mA. In a tunnel of 81 devices at 4 stamps a second,
  far copies then took the wait at p99 from 521 to 566 ms, where before they took it from 507 to 869.
- **Every entry carried new lines of the datum**, a third of its bytes. A stamp now keeps to older lines while they give nearly the same bound.
- **Vehicles lost whole blasts.** A vehicle keeps time with the four neighbours that it met last, and those were all that it knew to ask. It now asks
  any that it overhears. Asking for fewer of their lists saved no time.

## Trusting and checking the far holder

Any relay could sign as the far holder. Signatures from every relay would cost 64 bytes a hop. Instead the holder signs the way, the issuer counts its hops, and each
relay drops a way in which a neighbour of its own stands more than two places off.

The issuer keeps no list of which far holder has what, as it can ask. Once an hour each signs the set of entries that it has whole, and whatever no set covers is owed again.

Stamps from a mine's first second were lost 700 s later. Their holders were chosen blind and lay on one side, and relays that had only half their neighbours' lists made short hops, or
passed for the end of the tunnel. Far copies now wait until the lists are in, and go two devices further if the first holders are lopsided.

## What is left

[calling-sleepers.md](../air/calling-sleepers.md) has the waits on the field radio. Under the load of `rock-fall.toml` the median device there still draws just over 1.5 mA. The first hop of a batch
carries entries that its receiver mostly holds already, and sparing that would save a fifth of the far copies' air.
