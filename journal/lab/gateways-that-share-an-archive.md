# Gateways that share an archive

Emulated gateways cost more than real ones, as they share one archive. Waiting for its lock fed on itself, and now takes a twentieth of the wakes.

## The problem

In a run of 8,000 processes, the 128 gateways took 31% of all processor time, or 15% of a core each. Nobody had traced that.

## What was measured

A road of 64 devices ran as processes for 70 s, with 200 stamps a second. These are seconds of processor time, from `perf`, one run each.

| gateways; cores | main threads | other threads | stamps not issued, of 11,975 |
| --- | --- | --- | --- |
| 8; enough | 137 | 25 | 0 |
| 64; enough | 149 | 44 | 0 |
| the same, with the change below | 153 | 43 | 0 |
| 64; one, and shared with other work | 89 | 55 | 1,193 |
| the same, with the change below | 97 | 42 | 111 |

- **The cable is cheap.** A gateway among 64 costs its main thread about 0.3% of a core more than a plain device does.
- **Each reads what all the others add**, at about 25 µs a stamp. That is 1 to 5% of a core under the large mine's load. A real gateway has an archive of its own, and does not pay it.
- **On a host that falls behind, they wait for the archive's lock**, and each waiter tried it 500 times a second. That took the processor from the one that held it.

A wake cost 160 to 290 µs in the large run, so a waiting gateway would take 8 to 15% of a core. That fits its figure, but the large mine was not profiled.

## Options

| option | against it |
| --- | --- |
| an archive for each emulated gateway | the lab's users and its checker read one. `mirrored` already does this where it matters |
| block on the lock | a gateway that is paused while it holds it would stop the rest, and none would say so |
| every waiter backs off | a real gateway would more often lose to a `collect` that takes the lock again and again |
| **only those that share an archive try each 40 ms** | chosen |

Only the last was built. `KeptArchiveTest.OneThatSharesItsArchiveSeldomWakesWhileItWaitsForTheLock` holds it.

## Wrong guesses

- That health reports between every pair of gateways were the cost. `MineTable::merge` had 1% of a gateway's samples.
- That the first runs with enough cores would show the change's gain. They had no queue for the lock, and showed none.
