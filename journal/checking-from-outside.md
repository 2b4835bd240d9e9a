# Checking from outside

The lab's checker takes each reading's true instant from the lab's own oscillator model, and its rows from the lab's own
client. A mistake in either would hide a fault. Nor can the lab cut a real machine's power. So the witness
([docs/reliability.md](../docs/reliability.md)) has only what a user has: the socket, the command and the host's clock.

## How a client knows true time

| option | outcome |
| --- | --- |
| one wall clock for all hosts | Not built. Hosts' clocks agreed only to milliseconds, and the intervals are about 160 us wide |
| invert the oscillator, as the lab does | Not built. It is exact, but needs the model that is under test |
| take it from anchored answers | Not built. It is circular: an error common to all feeds would pass |
| bracket each request with the host's monotonic clock | Chosen. The lab defines true time from that clock, and now publishes the origin |

The cost is resolution. With the asking in a process of its own, and a `capture` first to wake the daemon, the first run on 36
machines had brackets of 76 to 80 us at p50 and 500 to 806 us at p99.

Comparing every pair of a million answers is too slow. One pass that keeps the best floor and the best ceiling finds a conflict
exactly when some pair has one, which a seeded test confirms. It checks 700,000 readings in 30 s.

## What went wrong

- The first drill emptied a disk before that device had stamped anything, so it tested no recovery. An assertion on the count
  caught that, and the disk is now emptied last.
- A record that began after the lies had ended, checked without its scenario, gave 57 false flags. They were the devices' true
  memories of the four liars. `--scenario` is needed whenever the mine ever had one.
- The first run broke no promise. It did show stamps waiting 16 s on devices that heard their neighbours but were not heard,
  where the manual said 8 s.
