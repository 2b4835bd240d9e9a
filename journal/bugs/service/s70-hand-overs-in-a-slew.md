# S70: Hand-overs in a fast slew widen the mine

Found by the sweep, seed 151. That is one of its fixed seeds, and it passed at 9ee84148, before later fixes shifted its draws. The bug is older: of 41 seeds of its scenario, seed 14 fails so at 9ee84148.

## How it showed

Eleven fixed devices started on their calendars, and then slewed to two feeds at 300 ppm. The mine-wide interval was over 0.9 ms for 191 s of 339, and up to 18 ms. No interval was wrong.

## Cause

The first guess was a slew that rings, or [steeper lines](s45-line-cannot-keep-up.md). It is neither. A listing of every piece showed three causes:

- One member missed the feeds just as it drew a piece. It gave a narrow notice, so it began the slew a piece after the others, 6 ms behind, and was replaced for that.
- An heir started without its parent's slew, and might turn only as its first notices ran out. The parent slewed on, and the gap was the heir's margin.
- The last member to state a piece read the others' leeway from their new lines, which give that of the piece after. So it sped up a piece early, and was replaced too.

## Fix

An heir's first piece has its parent's slew, with a notice wide enough to end it. A member that has lost the feeds in a slew goes on towards where they were, for up to 63 s. Members read the leeway before any states its piece.

These are the seconds for which the median device was over 1 ms, summed over 12 seeds of a tunnel of 13 devices that slews for minutes. About 60 s of each come from the first move to the feeds.

| in the slew | before | after |
| --- | --- | --- |
| a member is told to stop | 337 | 61 |
| that happens as the slew begins | 267 | 87 |
| or as it ends | 558 | 100 |
| a member loses power for 10 s | 518 | 61 |
| or for good | 334 | 61 |
| the feeds stop | 287 | 61 |

| tried on the way | result |
| --- | --- |
| The inherited slew and the remembered feeds, with a parent that may not speed up, and the leeway read as before | 1,485 s as the slew begins: heir after heir was replaced |
| The leeway alone | 509, 280 and 702 s in the first three rows |
| A parent that may not speed up, with all three | 54, 67 and 100 s. Too little gain for one more rule |
| Each line remembers the feeds for itself | An heir had no such memory. Where the lost member was one of two anchors, that left a margin of 4 ms |

One seed still had 12 ms for 62 s as its slew ended, within the 120 s that a loss may cost. Seed 151 is among the fixed seeds again.

## Test

`tests/bugs/time/hand_overs_in_a_slew.toml`, `tests/bugs/time/member_dies_in_a_slew.toml`, `LineWriter.AMemberThatMissesTheFeedsKeepsUpASlewForAMinuteOnly`
