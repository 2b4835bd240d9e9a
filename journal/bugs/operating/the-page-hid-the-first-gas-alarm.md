# The page hid the first gas alarm, and marked alarms that were off the screen

Found in a browser, by a tester that had not written the code (a model).

| how it showed | cause | fix |
| --- | --- | --- |
| Of five methane alarms, the first and worst was neither shown nor named | The list and the bar had four rows, or one for each label | Each device has a row for each label, up to 30. The devices of the rest are named, the earliest first |
| On a phone, "seen" cleared an alarm that was below the fold | Whatever was listed counted as read | A row must have been whole on the screen for a second |
| The bar dropped the device with a long reading, and did not say what it left out | It removed whole lines until it fitted | It counts and names the rest, drops the last reading before the last device, gives ages, and leads to the list |
| Names broke in the middle, and eight columns were missing | The table was squeezed to the screen | It scrolls sideways, with the names held still |
| The names of the missing vanished when another finding came | The finding was made only if there was no other | It names those that no other does |
| A print left out weak spots, unsaid | Only a button told of them | A print has them all |
| A reading ended in `\x0a` | Every control character is escaped | The page drops a last newline, and shows tabs and backslashes |

Counting whatever had ever been in view is not enough. On a screen that nobody watches, later alarms push earlier ones off it. So one that has left the view counts only if a scroll took it out.

**Tests.** `tests/control_room`, in Chromium, and `MineView.TheMissingAreNamedBesideAnotherFinding`.
