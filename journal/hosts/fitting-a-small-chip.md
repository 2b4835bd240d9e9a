# Fitting a small chip

The core builds without exceptions and replays a tape on a Cortex-M4, but misses its goals for code, memory and time.

**Problem.** The core was meant for battery devices and had never been held to one. Patched by hand, 0.2 took at least 664 KB of code, over 400 KB of RAM
and 4.4 million instructions a second. The goals were 400 KB, 128 KB and 2 million. All three are still missed.

## Refusals

The core threw in three places: the roster's reader, the opening of evidence, and one call of the log. They now return a `Problem`, with the same words.
Hosts keep their throwing functions, as thin wrappers in `host/`. We kept the words, and not an enum, as the daemon shows them to operators.
The reader of CBOR and of version 1 needed no change: the device never calls them.

## The replay

We replay a tape, and do not run a mine on the target, because a tape compares every byte and takes ten seconds. The tape is made afresh from the same commit, so no golden file goes stale.

Its first run found wrong code. `while (seal_at().due(now))` never ended: GCC 12.2 at `-Os -flto` stored the result in one stack slot and read it from another.
We guessed at strict aliasing, which was wrong. `-fno-ipa-modref` cures it. After that, every call matched: no fault of word size, order of evaluation or rounding showed.

## What was cut

One tape of device 20, seed 1. Samples of the program counter and of live blocks gave the profile.

| | RAM, idle | RAM, peak | instructions a second, idle | code |
| --- | --- | --- | --- | --- |
| before | 358 KB | 386 KB | 3.95 million | 521 KB |
| after | 288 KB | 317 KB | 2.77 million | 525 KB |

- **Bearings.** The history's 200 took 126 KB with their vouchers. Each is now packed, to about 150 bytes, once nothing else holds it.
  That rule matters: the log compares evidence by pointer, so a second copy of a live bearing would change what is stamped.
  A bearing that gave way before it aged also lets go of its younger baselines, which took 37 KB in a hand-over.
- **Baselines.** `Baselines::best` took 22% of all instructions, dividing doubles in software. It now compares floats, and goes to doubles for close calls, so it chooses as before.
  `panel_of` aged a whole bearing eight times to learn four ages, and now does so once.
- **The roster,** before the first row. Each version held about 270 bytes of rules and keys, and its update lay on the heap. It now holds 16, and the update lies in flash.
  One vector that grew by 16 bytes for each enrolment left 37 KB of holes. In a deque, 600 enrolments add nothing to a blast's peak.

## What did not help

| tried | code | instructions a second, idle |
| --- | --- | --- |
| `-Os`, on an earlier tape | 523 KB | 2.68 million |
| `-O2` for the bounds, the schedule and the beacon's reader | 554 KB | 2.48 million |
| one LTO partition, and less inlining | 524 KB | 2.73 million |

Flags will not reach 400 KB. Of about 500 KB, the log is 67, groups 57, cryptography about 70 and instances of the standard library's templates 102. No function of ours is over 9.

## What is left

- Each health report asks the timekeeper for a whole report, which gives forecasts that every later round must keep. Without them the same device idles at 2.22 million
  and not 2.68, and its longest idle call is 1.1 million and not 4.0. We did not take that here, since forecasts bind the steering, and so it can change answers.
- Division of 64-bit numbers is about 18% of what remains, and drawing up the receiver's schedule about 10%.
- In a hand-over, the peak was 379 KB, with 302 KB live. The history took 89 KB of that, copies of datums and peers' lines about 40, neighbours 19 and the schedule 12.
  The rest is spread thin. 128 KB needs a shorter or coarser history and fixed tables, which change behaviour.

Both rivals are in [experiments/firmware](../../experiments/firmware/README.md).
