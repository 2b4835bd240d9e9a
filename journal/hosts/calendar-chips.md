# Read every calendar chip, and find the edge of its second

The daemon reads every real-time clock, ignores one from before 2025, and finds the edge of its second.

**Status:** Partly replaced: it no longer follows one chip, as [all are judged together](chips-judged-together.md).

## The problem

The daemon went by the chip from which Linux set its clock, under one name for all chips. Many boards have two, and Linux prefers the processor's own, which has no battery. After a blackout six such hosts said ±1 s, and were nearly two minutes wrong.
The rule that no calendar runs backward should have caught it, but it allowed two leases of slack, which only an undertaking needs.

Separately, chips that were set by 0.9 s shortly before a blackout left an interval that missed by 0.6 s. One tick was allowed for reading a chip, and a change of under a tick was ignored, so the same tick was spent twice.

## Which chip

| idea | why not |
| --- | --- |
| A setting that names it | The default would still be wrong |
| Prefer one on a bus | Power-management chips with no battery are on a bus too |
| Believe one that was further on at boot than at the last save | A chip that restarts from a fixed date passes if the last run was short |
| Believe one that reads after the roster was sealed | An authority with a fast clock would disable every chip |

A chip that has lost its power reads a date in its maker's past, so one that reads before 2025 is not used. Before a blackout, though, `rtcsync` makes both look right. So the folder keeps how the chips stand to each other, and any that ran on
stands in for the one that was followed. Two that disagree on the blackout are both set aside. A chip is named by its driver and address, as numbers change with the order in which drivers load.

A chip can also be missing at the start, as when its module loads late. The daemon used to give up on it, and then wrote its state again without the instants. Waiting for it would hold stamps up. So the device starts, leaves the instants on the disk, and
starts again when a sound chip appears. The readings outlast that start, or a chip that seldom answers would end one start after another.

The price: a chip that has a battery but was never set is no longer used until it is set. `--check` and `status` say so.

## A change of under a tick

Allowing two ticks would double the hour that a mine takes to narrow. Saving at each new reading would write in every round, as readings at different phases differ by up to a tick. Reading every 4 s was the worst of all: the phase never moved, so a change
could stay hidden for good.

The host now polls around the instant at which a second begins, about five reads every 2 s, and knows the chip to 0.1 s. The device saves again when readings since its last write differ by more than that. A start waits up to a second for the first edge, which also shows a chip that has stopped.

The first version left out readings that were over a tick astray, as a host can be held up between two reads. The property test failed on its eighth trial: where only some readings are that far out, those are the ones that show the change.

## What is left

A lone chip that stands still while off, or is set in the last four seconds, looks like a shorter blackout. That is an assumption.

Tests: `ChipChoice.ABlackoutIsMeasuredRightlyOrNotAtAllSoLongAsOneChipRanOn`, `DurableState.ACalendarThatIsSetByAnyAmountBeforeABlackoutMovesNoBound`, `bug_battery_chip_is_second`, `bug_chip_trimmed_before_a_blackout`.
