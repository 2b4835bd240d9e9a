# T453: Chips that a shutdown sets shift the time

Found by an independent tester of suspected faults (a model).

## How it showed

Chips that were 8 s behind were set by every shutdown. Gaps across the reboot were 8 s too long.

## Cause

[T50](t50-calendars-set-while-off.md) had made it an assumption that nobody does that.

## Fix

The note of the chips has the host's date. After a stop in good order, a start allows for a chip that ran on and for one that was set to that date. A power cut sets nothing, and is as narrow as before. So is a stop under systemd, with no unit that sets the chip.

Either is ruled out if the chip would have had to run backward since. Without that, `host/power_cut_resets_the_hosts_clock.py` lost its time.
The seeded test found three holes in the first version: a chip that came late had no date noted, a second start forgot the stop, and a chip could be set while the device waited for another.

What is left cannot be told. A chip that is set by hand or at boot reads just as it would after a longer blackout, and the host's date is loaded from it.

## Cost

A mine with no feed whose hosts, without systemd, are all shut down is as wide as their chips and dates differed. That closes by a second in an hour.

## Test

`suspects/chips_set_at_shutdown_shift_the_time.py`, `ChipCalendar.SteppedDates*`
