# A later try stood for its event

Found by an independent tester of the inquiry (a model). In a mine 60 s ahead of its feeds, `compare` put a shot 1.5 s after an alarm that it preceded by 3.6 s.

## Cause

One start was dated by mesh time and the other by true time, and the two numbers were compared.

## Fix

`StartOrder` compares starts only on a scale that both have. If none is proven first, the event is in doubt, also for `verify`, `explain` and `export`, which used to exit 0. See [the decision](../../archive/ordering-tries.md).

## Test

`tests/bugs/inquiry/retry_stands_for_the_event.py`.
