# O4: Pages that mislead

Found by a reviewer of the code (a model).

## How it showed

The lab's report was green when every device had been destroyed. The live page saw no split when devices were killed from outside. A frozen gateway's page was bare text. A gateway was Healthy with its archive's roster gone.

## Cause

Each took the last thing that it knew for the present.

## Fix

The report ends on a frame with no answers. The live page counts devices that are off as killed. The gateway's page loads as Unknown, and goes on asking. The archive's roster is written again.

## Test

`test_a_mine_that_was_destroyed_is_not_green` in `tests/page/test_pages.py`, `View.SeesASplitWhereDevicesWereKilledFromOutside`, `tests/bugs/radio/page_of_a_frozen_gateway.py`
