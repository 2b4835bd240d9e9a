# Getting two receipts over a shared radio

Gathering stamps into few entries is what counts in a blast, and a stamp with two silent holders is in doubt.

**Status:** Replaced by [one replicator](one-replicator.md).

This describes the code up to `56562c3`.

## Problem

A stamp needs receipts from two neighbours. Devices that cannot hear each other collide at the holder between them, and each
collision brings more frames. The first design sent an entry as one fragmented message and repeated it whole. That suited 1,024-byte
frames. At 116 bytes and 10% loss it took 770 ms, and 5.7 s in a blast. It also gave up after 8 s and issued the stamp with one copy:
on busy air 193 of 200 such stamps were lost with their device.

Figures are the wait at p99, in ms, from one seed unless stated. They were taken while the time protocol was changing, so compare
only within a row. A difference under a tenth is noise.

## When to give up

A device cannot tell a mute neighbour from failing air, but it can count. At most one neighbour is faulty. So if exactly one has not
answered, it is given up after 8 s. If two have not, the stamp is in doubt. A device that has just started or been frozen hears nobody
and would think itself alone, so it first listens for 4 s.

## Pieces

Pieces are named by byte offset, not by number. So each can carry the list of those who must answer, however long, and the sender can
add a blob that a holder lacks to the same message. We considered an erasure code and did not build it. On the field radio a first round
fails mostly because the first frame or the answer is lost, and parity cures neither.

| change | before | after |
| --- | --- | --- |
| *1 Mbit/s* | | |
| stop counting failed rounds as a crowd: with far holders a third fail anyway | 202 | 63 |
| after total silence, resend rather than ask | 48 | 39 |
| no back-off for the first four failures | 38 | 34 |
| send the datum's lines whenever they fit in the frame (rejected), beside a busy device | 41 | 51 |
| four holders asked at once (rejected: two more copies of everything) | 34.5 | 33.3 |
| *Field radio* | | |
| holders and the next-best stay awake; no failed rounds counted as a crowd | 2,490 | 1,240 |
| resend three frames to a silent holder, rather than ask (rejected) | 527 | 569 |
| retry in the holder's own window too | 666 | 566 |

Our worst mistake was to retry at once "while they are still awake", on the strength of an answer heard several rounds earlier. Those rounds
reached nobody, and made the sender miss the real windows: 838 against 644.

## A blast

Gathering stamps into fewer entries is what counts: with none the first design took 2,123, and 244 with 25 ms for each neighbour
heard. Air time heard is a poor sign of a crowd, as collided frames are not heard.

On the field radio, a blast among junctions stayed between 4.0 and 5.0 s whatever we did to back-offs, to the number of holders named, or to
how long they are tried. A device at a junction must hear a dozen neighbours send about 90 ms each, in the half of the time that the
sweep leaves, so about 2 s is the floor. Only fewer bytes helped: the stamps of an entry move to the last one's evidence, which serves 97% of them
as well, and that gave 4.06 against 4.67 s. Taking a device's own second stamp as a sign of a blast gained little there, and cost
a busy device 10 ms or more on every other day.

## One very busy device

It used to take time down with it. Now its stamps get 40% of the air, and requests that could not be copied in about 7 s are refused.
At 2,000 requests a second it gets about 800, and the others keep their usual bound.

## Lost holders

An issuer remembers the span that each holder has signed in, and compares it with what the holder found on its disk when it started.
Comparing with what it holds now would miss the loss as soon as it had taken one new entry.

## Flash

A commit costs 4 KB however small, so only their number matters. Trails, receipts, checkpoints and index rows wait for a write that
is made anyway, or for about two minutes. Thirty idle daemons wrote 3.9 to 5.9 MB a day, against 64 to 88. The price is that a power cut
loses the last two minutes of trails. Waiting twice as long would about reach 2 MB, and lose twice as many.
