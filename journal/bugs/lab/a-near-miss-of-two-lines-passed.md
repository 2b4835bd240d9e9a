# A near miss of two lines passed in silence

Found by a tester that had not written the code (a model).

**How it showed.** A level and a bay both began 1 m short of a decline. A raise kept the mine in one piece, so `plan` exited 0, took the level for a dead end, and said nothing. Without the bay it refused the drawing.

**Cause.** Two lines that share an end are chained into one path, and only a path's ends and crossings were looked at beyond `--join-m`. With three lines the miss was found, and then dropped because that end was not free.

**Fix.** A bend counts where its path comes nearest to the other line. Every miss that is not refused as a free end is named in a note, the nearest first.

**Why a note.** A ramp may well turn 3 m above a drive, and no option could then get a sound drawing through. Counting every bend within 4 m would name each leg of a survey that runs beside a tunnel.

**Tests.** `lab/plan_passes_over_a_near_miss_of_two_lines.py`, `Joining.NamesANearMissThatIsNoFreeEnd`.
