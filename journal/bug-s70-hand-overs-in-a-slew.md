# S70: Hand-overs in a fast slew widen the mine

Found by the sweep, seed 151. That is one of its fixed seeds, and it passed at 9ee84148, before later fixes shifted its draws. The bug is older: of 41 seeds of its scenario, seed 14 fails so at 9ee84148, and seed 151 since.

## How it showed

Eleven fixed devices started on their calendars, and then slewed to two feeds at 300 ppm. The mine-wide interval was over 0.9 ms for 191 s of 339, and up to 18 ms. No interval was wrong.

## Cause

The clocks' rate swung between -300 and +477 ppm, so the first guess was a slew that rings, or [steeper lines](bug-s45-line-cannot-keep-up.md). It is neither: those change nothing at this rating of 50 ppm.

As the slew began, the lines of a datum of three parted by 6 ms, and the datum was replaced, twice. An heir starts at its parent's natural rate, without the slew, and may turn only as its first notices run out.
Its parent slews on meanwhile, so the heir takes over some milliseconds away, and has that as its margin. The +477 ppm is the clocks making up that distance. A build from before those lines shows the same signs in another mine that slews: 4 ms for 40 s.

## Fix

Open, and no cure was built. A datum is not moved for its place during a slew, but one that ails must be. Its heir could start with the parent's slew and a notice wide enough to end it.

## Test

Open: `tests/bugs/time/hand_overs_in_a_slew.toml`
