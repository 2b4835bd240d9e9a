# Two leaps of counters put a sound neighbour in doubt for a day

Found by an independent tester of the inquiry (a model).

**How it showed.** Two counters leapt a day ahead at different times. Each device accused a sound neighbour for 20 s. That neighbour's stamps were in doubt long afterwards, on three simulated seeds of four.

**Cause.** The accusation had no date, so it was dated by its counter from the trails on either side. Those disagreed by a day, and the hull of both was taken.

**Fix.** A reading between two dated ones is no earlier than the first, and no later than the second. The finder proposed to drop discredited accusers before looking for a pair. That would have hidden the wrong date, and could drop a true accusation, so it was not built.

**Test.** `tests/bugs/inquiry/leaps_doubt_no_simulated_neighbour.py`, and the find itself, as processes: `leaps_put_a_sound_neighbour_in_doubt.py`.
