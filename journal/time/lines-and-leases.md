# Lines and leases in place of certificates

Members state lines in their beacons and voters grant leases of 62 s, so nothing waits for agreement or floods signatures.

**Status:** Partly replaced: the lease is [47 s while a member is missing](founding-by-few-rules.md), and [undertakings end](margins-that-outlast-their-cause.md).

## Problem

The first design is in [certificates.md](certificates.md). Every 30 s a member proposed a certificate, three of four endorsed it, it flooded out, 21 votes came in, and
those flooded out too. Anything that made one step late put the whole mine in holdover. Independent runs showed how many things do:

| case | holdover with certificates | why |
| --- | --- | --- |
| `wide-links.toml` | 49% | members would not endorse lines that their own wide links could not confirm |
| `slow-radio.toml` | 34% | three floods did not fit in the lead |
| `upkeep.toml` | 23% | restarted voters sat out, and voters with full disks could not save each pledge |
| one lying member | up to 95% | it could refuse, split the endorsements, or keep founding |
| `field.toml` | 31%, and 38 ms wide | a quorum's signatures are 1.4 KB, or 13 frames, through every device |

So there were three faults in the mechanism: members had to agree, signatures had to flood, and a disk write stood before each vote.

## Options

| option | verdict |
| --- | --- |
| Keep certificates, and mend each case | Not built. The flood alone is over the field radio's budget |
| Each member signs its own line, and those flood | Not built. Four signatures every 20 s is 0.4 frames a second, and a verification each on a battery |
| Lines ride in beacons, and are believed from two neighbours | **Chosen.** It is the second-best rule again, so it needs no new assumption. The cost is that a record can no longer show a stranger the voters' signatures |
| Votes every 20 s, for a lease of 62 s | **Chosen** |
| Votes every 40 s, for a lease of 122 s | Built: [experiments/leases](../../experiments/leases/README.md). Cheaper on the air, but losing two members then costs 40 ms and not under 5 |

Nobody approves a line. A liar's line is trimmed like a liar's claim, and a silent member is just a missing one.

## Handing over without waiting

A long lease must be waited out when its datum dies, which is why the first design had none. Here a voter grants the new group a lease at once, with a *margin*: how far the new
time may be from the time that it pledged to. A pledge is a band on the voter's own counter, so this needs no word from the dead. For the band to be narrow a minute ahead, each line gives
notice of how far later pieces may turn.

A voter 40 hops away measures that margin to hundreds of microseconds. So in a planned move the heir's members, which are beside the parent, put their own margin in its place. We also considered
letting the parent resign, and walking the datum one member at a time. Both need the parent's cooperation, so each would have been a second mechanism beside failover.

## The disk

Saving each pledge is 4,300 writes a day, and stops when the disk is full. An undertaking is open-ended instead: "whatever I pledge will lie in this band". It is rewritten every five minutes only to keep it narrow.
It is also kept against true time, which is what lets an anchored mine start again with no calendars at all.

## Wrong guesses, and what showed them

- *Patience learnt from the longest silence* included the silence that was still going on. It grew to its limit of 30 s during every real loss. Only a silence that has ended counts now.
- *Every device judged a stall for itself.* One lossy spot orphaned all that lay behind it, and they founded dozens of groups. A device now waits four times as long while nearer neighbours still follow.
- *A young link's rate is good enough.* It was 10 to 36 ppm off, and the notice was too narrow to correct it, so the lines parted. A young line's notice now covers its doubt.
- *A line is small.* At 33 bytes it pushed echoes out of a 116-byte beacon for several rounds. As a change from the last it is about 10, and `field-tunnel.toml` went from 239 to 97 µs.
- *Landmark maps are rare, so their size does not matter.* At three frames each they jammed the field radio's cold start. They are now single frames of changes.
- *An heir should poll before it asks.* On the field radio that round trip outlasted the parent's lease: 21 ms at p99 with one mute member. It now asks after six rounds, by when its rivals have gone. That gave 9 to 24 ms, so it was not the whole cause: see the end.
- *A prompt resend of each vote is cheap.* On sleeping radios the carrier was often not overheard, so 44% of first sends were repeated.
- *The first band that the lines allow is the best.* Near its end one sound line goes stale, and the panel of three that is left holds the liar. One liar 5.5 s off so put a margin of 5.5 s on the next group, for hours. The sweep found it (seed 122).
- *A restarted voter can go by the lease itself.* It then granted the lease's own margin back, which never closed. It now keeps the best bounds that it has had.
- *What a device remembers of true time can be refreshed from any group.* After a blackout a guess from calendars overwrote it, and the voters then refused every group for ever.
- *Voters should refuse an implausible time.* With voters pledged to two times and no quorum for either, that was a deadlock. A refused group now makes way, and a voter relents after 100 s.

A second reader, who had only the code, found eleven more. [checking-the-leases.md](checking-the-leases.md) has the models. Two that we did not cure are among the limits in [the bound](../../docs/bound.md#limits).

## What is left

With three usable lines, a band that reaches more than about 25 s ahead falls back on the holdover cone, as two faults could fit in it. So rolling restarts, which take a member every 25 s, keep a margin of tens of
milliseconds on the mine-wide interval while they last. The same weakness shows for about 20 s when a lying member is replaced on the field radio. A datum of five or seven would spare a member, at 8 bytes or more in every beacon.

## A shorter lease while a member is missing

With three members, lines bound only 48 s, so the last 14 s of a pledge are a cone of 11 ms, which becomes the next group's margin. Granting only 46 s in that case, unless the lease was already exact, should have cut a chain of
such margins short. On the rolling restart of `upkeep.toml` it did nothing: the share of tight answers from 200 to 600 s went from 43, 65, 50 and 61% to 32, 61, 60 and 61%. The first margin, from the exact lease, is the one that matters.

## Lines that swung wider each time

Three of 7,000 random mines ended with a group interval of 2 to 7 ms and growing. Each had a thin datum whose lines had once been far apart. A line closed the gap with a steep piece, but gave notice only of the turn that it had
*not* been able to make, which was none. So the next piece had to stay as steep, overshot, and the swing grew. A notice now also covers undoing the correction.
