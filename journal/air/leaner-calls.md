# Leaner calls

Most special cases in sharing the air are gone, and records now finish their bursts. With leaner batches too, a gateway takes 49, 18 and 10 stamps a second on 16, 4 and 1 channels, where it took 27, 10 and 5. Lots in place of rests, staggered calls and staying alert gained nothing, and are not in. The code did not shrink.

This follows [the first trials](bursts-and-lots.md), and replaces most of the special cases in [counted rivals](counted-rivals.md) and [calls that meet](calls-that-meet.md).

## The problem

Sending had grown a rule for each mine that had gone wrong: seven shares, extra rests for vehicles, for repeats and for crossings, three thresholds for asking first, and a gate that held records back while any stamp was out. A model had shown that a schedule would not do twice as well: most messages have one or two frames, so demand that is told in a beacon comes too late for them. Common slots measured no better than unaligned ones, and standing cells made steady waits half as long again. So the calls stayed, and each rule had to earn its place.

## Where a call goes

A probe in the simulated radio noted each frame's fate at the device that it was for. These are percentages of the frames that left, on one seed.

| | calm tunnel | overloaded gateway | blast, 16 channels | dense, 4 channels | blast, 1 channel |
| --- | --- | --- | --- | --- | --- |
| a call was heard | 76 | 42 | 36 | 41 | 43 |
| its receiver was sending, or with another | 5 | 26 | 24 | 9 | 1 |
| its cell was not open | 4 | 12 | 14 | 12 | 6 |
| it met another call for that cell | 4 | 6 | 10 | 11 | 8 |
| it met other frames | 2 | 10 | 10 | 24 | 36 |
| it was lost or faded | 9 | 4 | 5 | 4 | 3 |
| an answer was heard | 84 | 80 | 81 | 73 | 72 |

No cause has much more than a third, so no one change to the calls can double anything. With many channels the radios are the limit, and with few the air.

## Each change by itself

One run differs from the next by more than most changes gain. So they were tried as factorials: each is on in half of 16 to 44 runs, which share their cold starts, and a regression gives its effect. Figures are 100 times the change in the logarithm, so about percent. *Delay* is that of a stamp's messages over one hop, and *records* are the bytes that moved.

| kept | variable | effect |
| --- | --- | --- |
| records finish a burst of up to 28 frames | `KEEP` | overloaded gateway: archived +34, p99 wait +38. No effect in a blast or in calm |
| faded pairs of channels are passed over | `SHUN` | p99 wait -9 at the gateway and -12 in a blast on four channels; records +7 |
| a question only after a silence, never before a first call | `ASK=2` | delay -6 in that blast, -28 on the dense level and -21 on one channel |
| timed trains to a receiver that is awake on one channel | `TIMED` | archived +35, delay -14 |
| receipts do not rest | `REPLY` | delay -26 on the dense level, -18 on one channel |
| short answers ride on any burst to their receiver | `RIDE`, for that class alone | lossy crowd: the time's delay -11, archived +12 |
| lots for cells that widen with the rivals, beside the rests | `AIRLOT` | delay +1 to +29, but see the last of the wrong guesses |
| stamps rest three times as long while a missing lease waits for air | | lossy crowd, six seeds: a time after 101 s for 128, and the same waits |
| records take as much air as the rest, except in a crowd | `RECFILL` | gateway on four channels: archived +10, median wait +9 |
| a wider window after each failure, but a stamp's first two on free air | `WHI` | delay -11 in the blast, +9 at the gateway; -8 in calm for the exception |

| dropped | variable | effect of having it |
| --- | --- | --- |
| no rests for stamps, only lots | `RESTHI=0` | p99 wait +13 in the blast; archived -37 on the dense level |
| calls staggered by 0.2 or 0.4 ms | `STAG=2` | delay -1 to -10, for 5% more current, in calm too. Only for receivers that tell of a queue: nothing |
| both ends alert for 0.3 s; alert while it has a queue | `ALERT`, `DEMSTIR` | within the noise |
| records wait while a stamp is out | `PRESS` | delay -7, records -2 at the gateway. It stays only where frames are queued |
| a pause after each failed call | `PAUSE` | delay +2 to +5 |
| a relay counts as four devices | `SHARES` | records +10, p99 wait +18: the same as more air for all records |
| answers for records rest as records | `FOLLOWS` | delay -13, archived -2: a little better than less air for records, but it took a hint from the forwarder |
| repeats count for more | `REPEATS` | within the noise |
| 1.6 times the air | `FILL` | delay +10 to +19, and no more records |
| a crowd never borrows the beacons' channels | `NOLEND` | delay +43 |
| on one channel, more cells in place of listening throughout | `OVERHEAR=0` | half the current under load, but delay +25 and archived -37 |
| a receiver waits less after answering a call | `LINGER` | delay +5 |

## A second pass

Each remaining rule was then taken out in turn, in 20 or 24 runs on a later build.

| rule | effect of having it | |
| --- | --- | --- |
| a burst turns round, so that the receiver's messages go back with no call | delay -10 to -21; records +20 at the gateway | kept |
| records may go back so even while a stamp is out | `small-dense.toml`: clear in a minute +22, delay -5 | added |
| a caller keeps off only the slots that its receiver names, and not up to 13 on each side as well | the same mine: clear +21, delay -8 | added |
| records rest 16 times as long while a missing lease waits for air, not twice | the same mine: the time comes 14 sooner, and clear +24 | kept |
| three times the air for records | the same mine: no more records, and p99 wait +24 | not added |
| four messages a round make a sleeper alert, not eight | delay -11 to -14 under load, for 2% of the calm current | kept |
| overheard stamps, and rests, lengthen the estimate of a hop, so that more stamps share an entry | delay -30 on one channel; -8 on four | kept |
| a receiver waits 2 ms for a repeat after its last answer | delay -6 | kept |
| shorter bursts on few channels; no burst before a long rest | none | deleted |

So what is dear is finding a neighbour, and the gains all come of using a contact more fully. On 16 channels the rests do not limit records at all.

## Results

Each is the worst of seeds 101 to 103. The second column has range-coded batches and far copies without rests too. Without those, the calls alone gave 49, 16 and 7 at the gateway, on seeds 1 and 2.

| | b31ac807 | 6c463f88 |
| --- | --- | --- |
| a tunnel's gateway is offered 82 stamps a second. It takes, on 16, 4 and 1 channels | 27, 9.6, 5.2 | 49, 18, 9.8 |
| its p99 wait on 16, s | 2.7 | **3.9** |
| calm tunnel: median and p99 wait, s; median mA | 0.19, 0.60; 1.02 | 0.17, 0.49; 1.00 |
| a blast's p99 wait on 16 and 4 channels, s | 2.4, 6.3 | 2.4, 5.3 |
| dense level on four channels: stamps that wait over 30 s; clear in a minute | 30%; 4% | 14%; 17% |

On one seed, `early-rockburst.toml` had 96.9% clear in a minute, and a p99 wait of 3.7 s over all its stamps.

Two things got worse, beside that wait.

- **After a blast at 25% loss**, 6.5% of the stamps of the next half minute wait over 2 s, for 1.3%, on six seeds. They are at the junction, where far copies now flow: 79% are clear in a minute, for 39%. Holding records back while a stamp is out left 5%, and a third of their air changed nothing. In a factorial, passing over faded channels cost 15% of the mean wait there.
- **The noisy junction** has its time in 80% of answers on six new seeds, but in 39% on the worst. And a fifth of its stamps are not issued, where an earlier draft that did not yield to the time left 4%.

Calm is near its floor. By estimate, hearing eight beacons, sending one and the base take 0.5 mA, and all cells 0.08. Closer cells would buy 60 ms of the p99 wait for 0.04 mA.

The sending code has fewer rules but as many lines, as owners have interfaces. What is left serves untimed radios, slow links and UDP, or was measured above to gain a tenth or more.

## Wrong guesses

- **That calls which start together were the thing to cure.** They are a quarter of the votes' calls in calm, as two carriers wake together. But they are a tenth of the rest, and callers on two sides of a receiver cannot sense each other however they are staggered.
- **That a pair of channels can be judged against its link's mean.** A busy receiver makes every pair look worse than its slower mean, so all were passed over, and the time's messages took twice as long in a lossy crowd. A pair is now judged against the best.
- **That a rest can be fixed when it is earned.** On two channels, a round of votes made the demands peak for a second. A stamp sent just then rested for five more, with nobody waiting. Rests are now rescaled whenever the rivals are counted: the p99 wait on five seeds fell from 3.7 s to 1.3, where it had been 1.8 before all of this.
- **That the time could be one share, with the weight of its votes.** It looked a little better in a lossy crowd on four channels. But news breeds news, and all its senders then claim more than their demands say, so together they overfill the air. A random mine on two channels sent 21 time frames a second for minutes. On three seeds 18% of its stamps were not issued, against 6% before. Votes and news have their own shares again, and six seeds give 5%.
- **That lots by the number of rivals were needless beside the rests.** They only lengthened a stamp's delay, so they were taken out. But the factorials began after the cold start, and judged waits. Over whole runs the lots are what keeps the time: on six seeds of that two-channel mine, 99% of answers were tight with them and 70% without, and 1% of stamps unissued for 8%. The lossy crowd had its time after 93 s for 128. Quartering the news's air, in their place, gave 91%. They are back.
