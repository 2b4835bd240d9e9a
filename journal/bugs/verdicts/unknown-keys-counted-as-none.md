# A retired segment with unknown keys counted as having none

Found by an independent tester of the operator's tools (a model).

**How it showed.** `compare` turned an order, if 0.5 had retired the first try, or its `.retired` had a bad sector.

**Cause.** Missing rows read as an empty list.

**Fix.** Reading them now says whether they are whole. If not, a keyed stamp of a device with entries there is in doubt if its start began on an empty or old disk, as its first entry's `follows` shows. To doubt every later start would have hit all keyed stamps after an upgrade. At first it also doubted a device's very first start, whose unknown entries were all later, as a tester of the fix (a model) found: `attached_first_day_is_doubted.py`.

**Limits.** Only that start's first hour and 65,536 entries are read, so that each command stays quick. `events` tells of this doubt only with `--news`.

**Test.** `tests/bugs/inquiry/bad_remains_turn_an_order.py` and `first_try_retired_by_0_5_turns_an_order.py`.
