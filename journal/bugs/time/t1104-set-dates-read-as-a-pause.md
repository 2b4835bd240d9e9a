# T1104: Dates that are set forward read as a pause

Open. Found by testers that had not written the code (models), for all hosts at once and then for one behind a cut.

**How it showed.** With no feed, a host's date and chip were set forward during an assurance of `wait`. The device had no time 6 s into an assurance of 20 s. If all are set, the mine is then as wide as the step.

**Cause.** Take a guest that is paused for 3 s, and whose date is put right as it wakes. Its chip and its date leap by 3 s against its counter. So do those of a host that is set 3 s forward. Other chips or feeds tell the two apart, and behind a cut, or where all are set, there are none.

**Why it stays.** In the first history the assured bound is wrong by 3 s. So the device says "unknown", and that is the whole complaint: no answer can keep the assurance in one history and be right in the other.

| option | outcome |
| --- | --- |
| Take a leap onto the date for a setting | It was [once so](corrected-date-hides-a-pause.md), and stamps 98 s apart were proven at most 78 s apart |
| Wait for the assurance to end before ruling | It gives tight wrong times for that long. Not built |
| Rule out a pause where no hypervisor is found | Not every one shows itself, so this takes unknown for proof. Not built |

**Restarts before the ruling.** By reading, daemons that restart within 15 s of their dates being set would read as paused. That was tried on seven hosts, with pairs that restarted 1, 5 and 10 s after. The other chips denied the pause each time, and the time came back. With nobody to deny it, running daemons rule the same way.

**Test.** `time/restart_just_after_dates_are_set.py`. Open: `time/setting_all_dates_breaks_an_assurance.py`.
