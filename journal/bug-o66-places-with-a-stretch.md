# O66: places with a stretch

Found by an independent tester of the fixes (a model).

`mine --place` can say GO with a dead device at a place that gives a stretch, as "level 50, 100-140 m". It can also take a device on another level.

`place.cpp` misreads a range of metres. The second half was caused by a fix.

Open. `tests/bugs/host/places_with_a_stretch.py` shows it.
