# S292: A quiet room never sleeps

Found by an independent tester that compared 0.5 with 0.4 (a model).

**How it showed.** Sixty battery devices on one channel each stamped once in five minutes. The median drew 5.06 mA, against 0.99 with no stamps.

**Cause.** Not traced. The guess was that a device stays awake while its air counts as strained, which is renewed for 16 rounds at a time.

**Fix.** None, so it is open. [Staying awake only while stamps wait or a lease lacks](../../air/the-first-minutes.md) left 5.0 mA.

**Test.** `earlier/quiet_room_never_sleeps.py`, an expected failure.
