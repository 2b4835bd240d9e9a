# A span left out a retried alarm in silence

Found by a tester of the users' programs (a model).

**How it showed.** An alarm was lost with its disk, and repeated 30 s later. The timeline of the seconds in which it rang neither listed nor counted it.

**Cause.** A span selects by a stamp's interval, and a possible retry's event may be any time before that.

**Fix.** The timeline counts such stamps from after its span, and names the first. To take every later one would put a disk that is lost today in all spans of the past. So it looks only where entries of that device are missing that may be of the span, and for an hour after those.

**Left.** They are not rows, and a bundle does not count them. That needs their reach in the manifest's tree to change, and with it the roots of earlier seals.

**Test.** `tests/bugs/inquiry/span_leaves_out_a_retried_alarm.py`.
