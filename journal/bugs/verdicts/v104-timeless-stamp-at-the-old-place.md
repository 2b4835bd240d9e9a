# V104: A moved device's stamp with no time is put at its old place

Found by an independent tester of the operator's tools (a model).

A stamp with no time was taken to be from before every later move, so it had no caution. Both verifiers now give one if the place differs at either end of the stamp's time, and one with none has no end.

Test: `tests/bugs/inquiry/timeless_stamp_at_the_old_place.py`.
