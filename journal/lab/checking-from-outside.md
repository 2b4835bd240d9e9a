# Checking from outside

A witness brackets each request with the host's clock, and judges the promises with only what a user has.

The lab's checker takes each reading's true instant from the lab's own oscillator model, and its rows from the lab's own
client. A mistake in either would hide a fault. Nor can the lab cut a real machine's power. So the witness
([docs/reliability.md](../../docs/reliability.md)) has only what a user has: the socket, the command and the host's clock.

## How a client knows true time

| option | outcome |
| --- | --- |
| one wall clock for all hosts | Not built. Hosts' clocks agreed only to milliseconds, and the intervals are about 160 us wide |
| invert the oscillator, as the lab does | Not built. It is exact, but needs the model that is under test |
| take it from anchored answers | Not built. It is circular: an error common to all feeds would pass |
| bracket each request with the host's monotonic clock | Chosen. The lab defines true time from that clock, and now publishes the origin |

The cost is resolution. With the asking in a process of its own, and a `capture` first to wake the daemon, the first run on 36
machines had brackets of 76 to 80 us at p50 and 500 to 806 us at p99.

The bracket hides a miss of some tens of microseconds, so the witness later took the lab's own answers as well, with their exact instants. It judges them by
its own rules, and together with its own rows. That still trusts the lab's oscillator model, which the brackets do not.

Comparing every pair of a million answers is too slow. One pass that keeps the best floor and the best ceiling finds a conflict
exactly when some pair has one, which a seeded test confirms. It checks 700,000 readings in 30 s.

## Real daemons, which have no true time

| option | outcome |
| --- | --- |
| machines send each other their answers, and each checks that its own comes later | Not built. No message crosses a partition, which is when the check matters most |
| one machine outside every partition asks them all through forwarded sockets | Chosen. Its own clock orders all answers, and the witness runs unchanged. Brackets of 1.1 ms beside half-widths of 6 to 13 ms |

## Sleepers on different machines

The first plan was `field.toml` as it is, with neighbours on different machines. A rehearsal had no time after 90 s, where the simulator has one at 47 s.
One tunnel on ten machines, for 75 s:

| radio, placement | frames that collided | first time | half-width, p99 |
| --- | --- | --- | --- |
| sleeping, neighbours apart | 13.3% | about 55 s | 344 us |
| sleeping, districts | 6.5% | by 41 s | 187 us |
| on mains, neighbours apart | 3.3% | about 42 s | 222 us |

Sleepers talk in shared windows of 0.8 ms, and news of a frame takes longer than that to reach another machine. So `machines.toml` keeps its devices on mains, and
sleepers are checked in districts and in the drill.

## What went wrong

- The first drill emptied a disk before that device had stamped anything, so it tested no recovery. An assertion on the count
  caught that, and the disk is now emptied last.
- A record that began after the lies had ended, checked without its scenario, gave 57 false flags. They were the devices' true
  memories of the four liars. The liars must be given (now by `--lab`) whenever the mine ever had one.
- The first run broke no promise. It did show stamps waiting 16 s on devices that heard their neighbours but were not heard,
  where the manual said 8 s.
- A vehicle lists every device that it has passed. Five stamps of vehicles that a partition had left alone were therefore reported as short of copies. Only
  neighbours that a device hears in most of its lists now count.
- Three sound stamps were reported as wrongly in doubt. A neighbour with a broken clock had accused their issuers, and the manual says that this is enough.
- A disk that was full for 55 s refused nothing, as the store's log is allocated beforehand. It has to stay full for minutes.

## What it found

| finding | found by |
| --- | --- |
| A stamp that a full disk left in doubt was flatly refused when its retry key was sent again, and was then logged and archived after all | the drill |
| Such a stamp, once issued, claimed three copies and came with no receipts | the drill, with `--storm` |
| If its device restarted first, its retry key could get a second stamp. This stays, as a stated limit: the cure costs every stamp a sync before it is sent | the same |
| One member that lies by `refound` put a whole mine on the field radio in holdover for up to half the time | simulating `machines.toml` before using machines |
| Restarting a chain at one daemon a second gave 20 s of holdover, and intervals up to seven times as wide for minutes | real daemons |
| After a blackout and a new era, 30 of 100 daemons had no time 170 s later, and mesh time was 726 s ahead of the calendar | real daemons |
| The field radio took under half of 100 stamps a second to 19 gateways | 200 machines |

## A wrong guess: the hosts' clocks

The first run on 200 machines, at `1ac509c`, had no wrong answer in 1.9 million and lost none of 101,706 records. But its mine took 110 s to mend after a partition, and had not
mended 280 s after a blackout. The simulator mended in about 50 s with no stamps, and within 100 s with 100 a second. The hosts' clocks had drifted up to 11 ms apart, so they
were blamed. For the second run, at `48a7cdc`, they were held within 0.2 ms of one machine's. Recovery was no better, and 24% of frames collided where 16% had. Both the code and the
clocks changed between the runs, so the cause is open. What remains is the load, which includes 200 retry keys sent again by each restarted host, and the network's delay in carrier sense.

## Past runs

The protocol of certificates, on the 1 Mbit/s radio. No run broke a promise or lost a record.

| the witness, at `0a6b5fd`: 2,110 devices, 792 s, 15 faults | neighbours apart, 24 machines | districts, 12 machines |
| --- | --- | --- |
| answers checked; records verified | 615,837; 158,271 | 602,605; 157,139 |
| restarts of devices | 2,462 | 3,165 |
| slowest flag, as polled | 12 s | 17 s |
| half-width in calm, p99 | 133 us | 133 us |
| stamp wait with no fault, p99; in bursts | 309 ms; 1.5 s | 192 ms; 1.1 s |

The mine was tight about 70 s after the heal of an even split, and 110 s after a blackout, with no time at all for the first 90.

| `meshtime-lab run`, at `233d4c0`, in districts | 161 processes on 1 machine | 4,100 on 5 | 20,000 on 24 |
| --- | --- | --- | --- |
| CPU per process, median | 0.33% | 0.31% | 0.29% |
| private memory, median | 1.64 MB | 1.86 MB | 1.93 MB |
| half-width, p99 | 70 us | 135 us | 147 us |
| every device tight after | 36 s | 36 s | 109 s |
| stamp wait, p99 | 35 ms | 46 ms | 91 ms |
