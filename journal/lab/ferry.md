# Frames between hosts

Hosts send frames in batches and wait less for each other, which took twelve machines from 0.2 of real time to between 0.57 and 0.85.

## The problem

`rockburst.toml` as 8,000 processes on twelve machines of 8 cores ran at a fifth of real time, with 25 to 65% of every machine idle. The machines are virtual, and their
traffic passes through one thread each, at about 11 us a packet. The round trip is 3 ms when idle; under load its median is 2 to 9 ms, and its p99 is 20.

Placing by district was meant to keep links inside a host. But 1,000 vehicles drive all over the mine, so nearly every device has a neighbour elsewhere, and each such link cost a datagram and a wake-up for each frame.
At full speed the busiest host would have needed 300,000 a second. Loopback hosts had shown nothing of this: they had few vehicles, no delay and cheap packets.

## What was tried

| each on top of the last | on the machines |
| --- | --- |
| Each vehicle on the host in whose district it drives longest | 0.2x. All ways cross the middle, so two hosts got 950 devices and the rest 610 |
| A *ferry*: a frame is written once to shared memory, and each host sends each other one batch a millisecond. The far ferry gives it only to radios that may hear it. Vehicles are shared evenly, and a question waits only for the device that it names | 0.45x in the cold start and 0.55x after it. The network's thread fell from 80% to 30% of a core |
| 32 machines | 0.45x, and 50 to 70% idle |
| Hosts may be 400 ms apart, not 25 | the same |

So packets and cores were no longer the limit. A device that asks another host waits a round trip for the answer, and in lockstep its neighbours wait for it. In a crowd somebody always has a question, so the round trips come one after another.

`--delay-ms` shows that on loopback. The crowd is 65 vehicles in 900 m of tunnel, on three hosts with a round trip of 10 ms of true time. The machine had a load of 100 on 32 cores, so only rows that ran side by side compare.

| side by side | share of the wanted speed |
| --- | --- |
| Only linked devices wait for one that is behind, with 25 ms of slack | 0.62 |
| The same, and an asker's neighbours may run that far ahead of it | 0.82 |
| | |
| The last, with a slack of 40 ms | 0.84 |
| With 120 ms | 0.81 |

On the twelve machines, with a slack of 150 ms, that gave 0.57x early in the cold start and 0.85x late in it. In the crowd, the last device still waits for the network at three looks in four.

Of 38,700 questions, 12 gave up waiting. An acknowledgement that a host makes late also no longer arrives late, as it says nothing of the time. That was not measured alone.

## Is it still the same air?

185 battery devices, 24 of them vehicles, on four loopback hosts with a round trip of 4 ms. The processes ran at half speed so as not to be behind, and for 85 s against 110.

| | simulator | processes |
| --- | --- | --- |
| 99% tight after, s | 40 | 44 |
| half-width, p99, us | 87 | 95 |
| time frames; all bytes, a second | 2.46; 415 | 2.45; 414 |
| stamp wait, p99, ms | 609 | 665 |

While hosts were behind, they sent 16 to 25% more bytes, as frames reach devices that have gone past them. That is harsher than the model. Collisions that are missed so are kinder, and `misjudged_share` counts them.

## Wrong guesses

- That one leash for whole hosts ran the mine at the pace of its worst spot. It must, but lengthening it changed nothing, as the round trips came first.
- That a sender which listens after its frame is asking. In a cold start every radio listens, so every beacon waited for every neighbour abroad. The lab now reads whom the frame names, and guesses only for a kind that it does not know.
