# Calling sleepers before sending to them

A short call before each train halved a stamp's wait. Nothing helped in a blast.

**Status:** Replaced by [one owner of the air](one-owner-of-the-air.md), which kept the calls.

## Problem

On the field radio a stamp waited 0.7 to 1.3 s at p99, against a limit of 0.5. A trace of every frame showed why. A train sent into a shared window
reached a holder 57% of the time. Votes and other senders aimed at the same instants, one late or lost frame wasted the whole train, and each failure cost 47 ms.

Figures are the wait at p99 in ms, pooled over two to four seeds of the scenarios in [experiments/copying](../../experiments/copying). Other parts of the protocol
were changing, so compare only within a row. A difference under a tenth is noise.

## Options

A call of a dozen bytes fails cheaply, so windows can be short and close together. The train goes only to those that have answered.

| on `comb-field.toml`, unless stated | without | with |
| --- | --- | --- |
| calls, entries in order, and vehicles that ask less | 2,305 | 1,080 |
| each sleeper's windows at instants of its own, not shared | 1,070 | 558 |
| far copies leave out the datum's lines, which every device has | 869 | 679 |
| give up a call after 5 ms, not 10 | 611 | 517 |
| windows every 24 ms, not 16 (rejected; it saves 0.05 mA) | 679 | 868 |
| background trains of half the length (rejected) | 679 | 716 |
| one device at 22 stamps a second: the background waits for 100 ms after each sweep | 532 | 454 |
| the same device: its holders stay awake between entries | 600 | 461 |

Close windows cost 0.12 mA, so a device that has seen no record for two minutes keeps one in three. The wait after the sweep is now 170 ms. That crowds far copies
into less time, and costs about 0.05 mA under the load of `rock-fall.toml`.

## Wrong guesses

- **Shared call windows.** We expected one call to wake both holders and warn everybody else. But two senders that could not hear each other fell into step, and
  collided in window after window.
- **That vehicles were slow because they move.** Each asked every device that it passed which of its logs it held, and sent four signed frames a second.
  Once that stopped, their p99 in the whole mine went from 3,420 to 591.
- **That a vehicle should soon give up a neighbour whose beacon it has missed.** In a blast the furthest neighbours' beacons are the first to be drowned. Vehicles then took near holders, and
  `small-falls.toml` lost a vehicle's whole blast in 3 of 8 seeds. A missed beacon now counts only on calm air, and 24 seeds lost no stamp of the blast.

## The blast

Here nothing worked. All are awake, and 45% of frames collide at their holder.

| `comb-blast.toml` | wait at p99 |
| --- | --- |
| as chosen | 5,500 |
| ask before every train, so that the answer clears the air round the holder | 5,430 |
| four times the back-off; twice the gathering | 5,350; 5,440 |
| keep to the same holders for four failures | 5,910 |
| turns by beacon slot: 6 of 70 ms; 16 of 50 ms; 24 of 50 ms | 7,180; 9,940; 11,580 |

We think that turns fail because the sweep takes a quarter of them, and a lost frame then waits a whole cycle. Ten stamps are at least 620 bytes, which is 39 ms with
their receipts. Near a junction about 28 devices must share the air. With losses and the sweep, we estimate 2 s for a perfect schedule, after up to 1 s of gathering.
So 3 s there needs fewer bytes or nearer holders. We did not build an erasure code: parity adds air, and air is what a blast lacks.
