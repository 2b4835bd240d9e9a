# A late host must not change the air

Processes keep in lockstep and never skip time, so 4,100 run on 32 cores with the simulator's air.

## The problem

`working-mine.toml` as 4,100 processes on 32 cores got no time at all. Nor did `working-district.toml` on five cores, which is 143 devices to a core:
after 200 s it had about 100 groups, 82% of its stamps were not issued, and frames were handed over 40 ms late. The simulator had it tight in 58 s.

Each process replayed its own past in order, but waited for the others by guesswork: 4 ms for an answer, 20 ms for a frame, and a jump to the present
after 50 ms, at every disk result and at every client's request. A late host therefore broke exchanges. The devices retried, never settled and never slept, which
kept the host late. They sent 9.7 time frames a second, against 2.

## The floor

All figures are from one virtual machine of 32 EPYC cores with a load of 60 to 200 from other work. Rows that are compared ran side by side.

400 processes in a ring, each doing nothing but wake the next:

| woken by | CPU for each wake-up, us |
| --- | --- |
| a futex | 15 to 17 |
| an eventfd, under epoll | 16 to 19 |
| a signal, under epoll | 22 to 23 |
| a datagram, under epoll | 24 to 30 |
| the same, and reading 60 cold pages | 39 |

A real device's wake-up costs 80 to 100 us, since its caches and address translations are cold. A calm device hears 17 frames a second and has about 10 timers, and its code takes
0.1% of a core in the simulator. With one wake-up for each, the floor is 0.1% + 27 x 23 us = 0.16% with warm caches, and about 0.25% with cold ones. So the count of wake-ups decides the cost.
A cold start sends 30 frames a second for 15 s, where a calm device sends 5.

## What was tried

The tunnel is `one-tunnel.csv` with the district's radio and 5 stamps a second, from 10 to 70 s, which is mostly cold start.

| each on top of the last | wake-ups a second | CPU, median | the air |
| --- | --- | --- | --- |
| Lockstep. No datagram for a sleeping radio. A blocked process is nudged by a datagram | about 100 (district) | 0.75% | as in the simulator, to 3% for the common kinds of frame. The district still had no time |
| A process is woken, by a signal, only when its step is due *and* unblocked. Steps run 5 ms late, so a frame is posted in the wake-up that starts it | 65 | 0.71% | the same |
| A frame that nobody awaits an answer to waits up to 50 ms, for the receiver's next wake-up | 47 | 0.58% | the same; misjudged frames rose from 0.002% to 0.011% |
| The same when calm, from 70 to 100 s, with room for a whole listening plan | 27 | 0.40% | p99 173 us against 181; wait p99 593 ms against 592 |

The second row ran on a busier machine than the first, so their CPU is not comparable. Single changes, in CPU for each wake-up:

| change | us | kept |
| --- | --- | --- |
| no address randomization | 102 to 90 | no: it would weaken processes that listen on a network |
| forking all devices from one process, which gives them one random layout | 100 to 84 | yes |
| `SCHED_BATCH` | 84 to 83 | no |
| pinning neighbours to a core | 71 to 77, one after the other | no |
| huge pages for the heap | 8% of all CPU; 1 to 2% once addresses are shared | no: it doubles each process's memory |

Sharing addresses was the surprise. The likely cause is that branch predictors go by virtual address, so each process had started cold. No counters were available to confirm it.

Replacing Asio by one `epoll_wait`, following only nearby vehicles, and asking for short scheduler turns were not measured alone.

## Overload

The first guess was that a host which falls behind should skip to the present, as a short pause of the whole mine.

| the district on five cores | result |
| --- | --- |
| skip when 0.6 s behind | 52% of all time was skipped, and no device had a time. Every timer fired at one instant, and 29% of frames collided |
| skip when 20 s behind | no time after 170 s. The cold start ran at under half speed, and a skip of that length makes neighbours lose each other and start again |
| never skip | 47 s behind at worst, caught up at 250 s, and then all 715 were within 133 us, with every stamp issued |

Skipping makes work, so it is metastable. `experiments/lab/skip-when-behind.patch` has it. The price of falling behind is that clients wait.

Slowing true time would serve the clients, but a run would no longer be at the speed that it states. It was not built.

A device that is behind can instead answer for the present at once, from what it last heard (`experiments/lab/answer-ahead.patch`). Here 41 devices had one busy core at speed 12, for 600 s, and fell about 75 s behind:

| | answers with a time | tight | clocks that left 500 ppm of their counters | that ran backward |
| --- | --- | --- | --- | --- |
| clients wait | 46% | 46% | 0 | 0 |
| answer ahead | 61% | 47% | 79 | 1 |

Every interval held. But the device then steers its clock in what is already the client's past. Holding its steering until the last instant told would make a device's behaviour depend on its host, and a separate clock for clients would disagree with its stamps.
A late answer is better than a wrong one, so clients still wait, and that is the known issue S170. A real daemon has no such trouble, as it never replays the past.

## The whole mine

`working-mine.toml` with its events removed, as 4,100 processes at speed 1 on 32 cores, at `d32729fe`. It is one run of 380 s on a fresh seed, 88101, with figures from 300 s.

| | before | now | wanted |
| --- | --- | --- | --- |
| half-width, p99 | no time | 140 us, and all tight at 83 s | 200 |
| stamps not issued | 39 to 51% | none of 15,898 | none |
| stamp wait, p99 | | 1.54 s | 1 |
| CPU of the median process | 0.85% | 0.23% | 0.45% |

No promise was broken in 787,200 answers and 76,082 stamps. The cold start left it up to 15 s behind, until 83 s. Every stamp was clear of a fall within 21 s. Devices sent 1.88 time frames a second, and drew 0.85 mA at the median and 2.01 at p99.
The median process had 1.4 MB of its own, and the largest 67 MB.

## What is left unfaithful

- A process waits only for its neighbours. One that is two hops from a late process can run past a frame that will be relayed to it.
- A frame that waits for the next wake-up can cause a frame in its neighbours' past.
- Between hosts, devices keep only [loosely in step](ferry.md).

In each case a late answer arrives late, which is harsher than the model, or a collision is missed, which `misjudged_share` counts.

## Wrong guesses

- Sixty spans were thought enough for a listening plan. Plans are longer, so about 17 needless datagrams a second were sent, and the frames were taken for questions.
- A process forgot old frames by the host's clock. Under lag it then forgot its own frame before a neighbour's that overlapped it was known. The test that plays one mine promptly and late, and compares all that each device was given, found this.
