# A sound device blamed its own clock (T984)

Fixed: a ruler that has jumped is no witness for two minutes. Found by the sweep, with seed 941242.

**How it showed.** Three seconds after a member's counter leapt, a sound neighbour said that its own oscillator was broken. It gave no time for 10 s, which broke eleven forecasts. No interval was wrong.

**Cause.** A device blames itself if two rulers of one datum jump in the same round. Here the old datum was still surveyed after a hand-over, and one of its members had leapt 80 s before. Neighbours' claims about that ruler still went to and fro by the whole leap, so it seemed to jump every second or two. The next member's leap made two.

**Fix.** A ruler counts only if it had been steady for 118 s, in this survey or one that it took the ruler from. A real fault moves all four rulers, so it is still noticed, and links show it too.

**Test.** `Survey.ARulerThatKeepsJumping*` and `tests/bugs/air/members_leap_in_turn.toml`.
