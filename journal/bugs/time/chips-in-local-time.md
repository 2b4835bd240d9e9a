# Chips in local time look like a pause

Found by an independent tester of the time's fixes (a model). The first three came of the fixes for [pauses](chips-show-a-pause.md) and [shutdowns](t453-chips-set-at-shutdown.md).

| how it showed | cause | test, in `time/` |
| --- | --- | --- |
| A correction of 3 s moved the time by as much | A chip an hour from the date was never taken to have been set | `chip_in_local_time_shifts_the_time.py` |
| Summer time ended a mine's time | The same | `unrated_chip_ends_the_time.py` |
| A clean reboot left no time | A shutdown might have set the chip back an hour | `clean_reboot_loses_the_time.py` |
| Eight pauses of 0.5 s left a gap 4 s short | Only one leap of a second counted | `short_pauses_add_up_beside_rated_chips.py` |

## Fix

A chip is on its host's date if it is so in UTC, in the host's zone, or in the zone that the chip was in. A leap of an hour from that is summer time. One that is just as far from the date after a reboot as before was not set. A rated chip that has gained a tick on the counter, and is off the date, shows a pause. An unrated one may simply drift so far.

## Cost

No chip shows a pause that is within two seconds of an hour, or of the host's offset from UTC.

The first fix allowed any zone, and so missed every pause near a multiple of 15 minutes, or one long pause in 300. An independent tester of the core (a model) showed that with `pause_of_a_quarter_hour_is_not_seen.py`. The seeded test was made to skip those. It now draws them again, and has 300 more hosts in other zones.
