# The target on real machines

Twelve machines ran the rockburst at 0.28 of its speed, with no wrong interval or lost stamp, but it ended at 207 µs.

**Status:** A measurement of its day.

## The first question

`working-mine.toml`'s 4,100 processes fill 32 cores, and fell 15 s behind in the cold start. `rockburst.toml` has 8,000, and much more load, so one machine cannot run it at speed 1.

Does it keep its time, and get its stamps out, as processes on several machines, with real delay between them and clocks that drift apart? What breaks first?
Twelve machines of 8 cores give 83 devices a core, against the 128 that only just sufficed with no accident.

**It ran at a quarter of its speed**, 74 s behind after 95, with a quarter to two thirds of each machine idle. We stopped it there. The machines were virtual, with tunnels between them and a round trip of about 3 ms.

| at that speed, in the cold start | the two hosts of the trunk roads | each of the other ten |
| --- | --- | --- |
| devices, with the vehicles that drive there longest | 950 | 610 |
| datagrams a second from other hosts; to them | 42,000 to 50,000; 27,000 to 37,000 | about 11,000; 14,000 |
| on loopback | 21,000 to 29,000 | about 16,000 |

Within a host, a frame is sent only to radios that listen. Between hosts it went to everybody in reach, one datagram each, and most vehicles are away from their host most of the time.
The tunnel's one thread took 11 µs a packet, and was nearly full. Loopback hosts had hidden that, and so had mines with few vehicles.

## The second question

A ferry on each host now carries frames between hosts in batches, and hands them only to radios that listen. Loopback cannot show whether that is enough. Do the same twelve machines now keep up, and does the mine meet its figures?

**It ran at 0.55 of its speed**, 113 s behind after 256, and we stopped it. The tunnels took only a third of a core now. The portal's host was slowest most often, with a quarter of its time idle, and the others had up to 60% idle.
Over half of a device's time went in system calls, most of them waking another process, which is dear on these machines.

## The third question

Is what remains a want of cores, or of time for round trips? With 32 machines each has 250 devices. If it is round trips, they will be no quicker than twelve.

**It is round trips.** Thirty-two ran the cold start at 0.45 of its speed, as twelve had, and were over half idle. Under load a round trip took 2 to 9 ms at the median, and up to 34 at p99.
We guessed that the rule which keeps hosts within 25 ms made all wait for each one's hiccups. With 400 ms the speed was the same.

## The fourth question

None of those runs reached the accident. What breaks in it, across real machines? Twelve run at speed 0.4, with the calm before the accident cut from 400 s to 160.

**No promise broke** in 2,279,626 answers and 321,596 stamps, and every issued record was read back. But the mine lost its time, and not to the accident.

| seed 77303, 480 s | |
| --- | --- |
| 99% tight after the cold start | 86 s |
| half-width before the accident, p99 | 182 µs |
| an alarm reaches an archive, p99 | 4.8 s |
| stamps issued; witnessed by the end | 99.6%; 88.8% |
| clear of a fall in 60 s | 82% |
| group p99, 110 s after the falls | 225 µs |
| groups, 140 s after the heal | 7 |

In the minute of aftershocks the sealed district's hosts were up to 6 s behind, so its clients had no timely answers. From 300 s, claims stalled about 30 devices down each ramp. The worst ramp had had no accident.
By then the vehicles, which start spread over the whole mine, have gathered on the ramps. A simulation that was stopped at 412 s had crept from 180 to 219 µs in the same minutes.

Outside clients asked for 6,517 stamps and got 6,493, which all verified. Their p99 wait was 0.84 s with no fault, and 8.4 s inside the sealed district. A mirror of the 129 gateways gave its consumer 299,376 events, with none
lost, doubled or altered, 2.0 s behind the archives at p99. The outside check failed on service: 29 requests had no reply, 235 stamps were not archived in time, and the mine was not tight.

## The fifth question

A device that waits for another host now lets its neighbours go on. Does that bring the same twelve machines to speed 1?

**Not yet.** With `--slack-ms 150` the cold start ran at 0.57 of its speed, and the calm after it at 0.85. It was 40 s behind after 135.

## The sixth question

Vehicles in a crowd now leave the fixed devices their air. Does the same shortened mine now keep its time? And do the promises hold if whole machines lose power, are paused and are partitioned in the aftershocks?
Only real machines lose unsynced writes and a network for real. Twelve run at speed 0.4 again.

Between 186 and 228 s, two machines lost power, one of them with the mirror. One was paused for 16 s, and one was partitioned for 30. This is seed 77305, at `da685eb0`.

| | |
| --- | --- |
| wrong intervals in 2,121,015 answers; issued stamps lost, of 310,342 asked | none; none |
| events lost, doubled or altered, of 259,024 | none |
| half-width before the accident, p99 | 191 µs |
| stamps issued; witnessed by the end; clear of a fall in 60 s | 99.7%; 76%; 68% |
| an alarm reaches an archive, p99 | 12.5 s |
| outside clients' wait, p99: no fault; a fault elsewhere; cut off | 0.54; 4.8; 9.1 s |
| 70 s after the heal | one group, 98% synchronized |
| p99 half-width at the end, 135 s after it | 685 µs |

So it now comes together again, but not tightly. No part had a quorum until the heal. Two things were said that were not true: 26 exposed stamps were not reported as exposed, and 11 views from gateways
did not list two destroyed devices as silent. Neither had been traced then. The views that were kept [proved to be from gateways with no cable](../hosts/control-room.md#neighbours-that-forget).

## The seventh question

Every run so far brought the accident forward, to before the vehicles have gathered. What does the whole scenario give on the code of the release? And under the same faults of machines, are the two untrue statements gone?
One machine cannot carry it: the median process took 0.48% of a core, which is 38 cores for 8,000. Two sets of twelve run, one for each question.

**Both fell behind at the accident, and never caught up**: the whole scenario by 183 s at speed 0.5, and the short one by 79 s at 0.4. Clients then had no answers, so the lab reported `no_time` for 6,998 devices in each. The whole one had 188 µs before its accident.
The trunk roads' host was the slowest, with a quarter of its time idle and a third in the kernel. No function of the device stood out. The sixth run had borne speed 0.4, and we did not find what differed.

The short run still found a bug: one device aborted, on the assertion that an entry which is owed a far copy has a way. `f8f18cb9` cures it.
Its outside judge also called 23 records lost, which it could fetch neither from the late devices nor from the mirror. We looked for three on their issuer's disk, and found them.

We ran the short one again at speed 0.28, for 480 s, with seed 91503 at `c538c090`, and the same four faults.

| | |
| --- | --- |
| wrong intervals in 1,842,368 answers; issued stamps lost | none; none |
| events lost, doubled or altered, of 264,953 | none |
| exposed stamps that were not reported; dead devices shown as well | none; none, by a judge that now lets a gateway with no cable say `unknown` |
| outside clients' stamps that were issued; verified | 5,798 of 5,861; all of those |
| their wait at p99: no fault; a fault elsewhere; cut off | 0.57 s; 3.6 s; 28 of 1,136 never issued |
| from an archive to the consumer, p50 and p99, with the mirror's power cut | 17 ms and 9.7 s of the mine's time |
| p99 half-width, 137 s after the heal | 207 µs |

The outside check still failed on service: 41 requests were not issued, 2 stamps had two copies, and 367 were not archived in time. Twelve views were judged to call a sound device silent. Those that we read list three, and two were dead. That is not traced.

## The same target, simulated

The whole scenario was simulated to its end only now, with seed 91501. It should have been first: bringing the accident forward had hidden the worst of it.

The lease ran out after the falls, and **mine-wide time never came back**. At 706 s and at 859 s the groups met on the south trunk road, and widths rose in steps of 300 µs along it. At 859 s the two halves had 3,874 and 3,313 devices, and neither had a quorum.
Vehicles gather on those roads, and in earlier runs even their fixed devices' uploads fell to nothing. So we take it that a new group cannot cross such a crowd while a backlog fills its air. No small mine shows that yet.

## The eighth question

Can one idle machine of 32 cores carry the whole scenario at speed 0.5? This ran once, on a build with [forks](../time/what-forks-gave.md), vehicles as clients and a changed lockstep, whose code was lost.

**Only in calm.** It was 4 s behind in the accident, and 67 s by the end. No answer was wrong and no issued stamp was lost, but one stamp in eight was not issued. The outside witness was stopped before its verdict. So the accident and the backlog after the heal set the cost of a process, and a profile of a calm mine misleads.

## The ninth question

With vehicles on a budget and far copies first, does the whole scenario keep its promises as 8,000 processes, with clients throughout, when whole machines lose power, pause and are cut off in the aftershocks? And do the silent devices and the lone copy of an earlier run come back?
One machine of 32 cores fell behind at speed 0.3, and cannot lose power. Twelve of 8 cores are the fewest that have kept up, at 0.28, so twelve run at 0.26. One more simulates the same seed with no excuse for load, as the yardstick.

**Nothing was wrong or lost, but the machines did not keep up after the accident.** This is seed 30901 at `1d4d1ea7`.

A first run was 13 s behind at 490 s, and we stopped it. One machine had lost 54% of its processor time to its host's other guests. We replaced that one, and ran again at 0.25. Others then lost up to 60%, and as all keep in step, the slowest sets the pace. The mine was 3 s behind from the accident, 4 s at 625 s, and 42 s at the end.
So the half-widths and waits from 400 s on are the machines', and whether stamps got clear in time was not checked. A next run needs machines that are not shared, or a speed near 0.15.

Between 413 and 470 s, two machines lost power for 15 s, one of them with the mirror. One was paused for 15 s, and one was partitioned for 30.

| | |
| --- | --- |
| wrong intervals in 2,153,182 answers; issued stamps that were not read back from the disks | none; none |
| events lost, doubled or altered on the way to the consumer, of 465,151 | none |
| half-width before the accident, p99 | 181 µs; the simulator gave 179 |
| outside clients' stamps that were issued; then found on the stopped disks | 11,903 of 15,722; all of those |
| of those, fetched again and verified before the run ended | 919, all sound |
| their wait with no fault: typical; slowest 1% | 0.21 s; 1.6 |
| views that missed a dead device, or called a sound one silent | none that the witness found; 16 views listed silent devices |

The witness failed the run on service: 3,859 requests got no reply, nearly all while the mine was behind, and the mine-wide p99 in calm was 222 µs. `witness.py collect` also stops at `surface-archive` when gateways are mirrored, as that is then a folder of archives. It had listed the devices' disks by then.

## The tenth question

Does the cure for [the stall at crowded forks](../bugs/service/s3300-the-time-stalls-at-a-crowded-fork.md), which was found on small mines, end the loss of time in calm at full size? And what are the release's figures on a new seed?
Each run takes about seven processor hours, which the machine that runs the tests cannot spare. So one more of 32 cores simulates seed 30901 again, and the new seed 40901.

**It only eased it.** [That seed still stalls](../bugs/service/s3300-the-time-stalls-at-a-crowded-fork.md#at-full-size), for less long, and the new one does not. Both ran at `4fa5c197`, side by side in 27 minutes. [Where the time goes](where-the-time-goes.md#the-release) has the table.
