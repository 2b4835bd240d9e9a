# O67: only the roster copy

Found by an independent tester of the fixes (a model).

`roster revoke` exits with 2 beside a device's folder that has `roster.copy` and no `roster`.

Caused by a fix, in `running_device.cpp`.

Open. `tests/bugs/host/only_the_roster_copy.py` shows it.
