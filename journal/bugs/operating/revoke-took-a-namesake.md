# `revoke NAME` took the device in service, though a retired one had that name

It now refuses such a name, and gives both numbers.

**How it showed.** A tester that had not written the code (a model) saw it by reading. When a retired unit was stolen, `revoke` by its name shut out its successor for good, and left the stolen key trusted.

**Cause.** A name is free again once its device is retired, and the device in service came first.

**Fix.** A name that a retired device also had is ambiguous, until that one is revoked too. Other commands cannot mean a retired device, and are unchanged.

**Test.** `test_a_name_that_a_retired_device_had_too_revokes_neither` in `tests/roster/test_commands.py`.
