# The MQTT bridge fell ever further behind a mirror on a timer

Found in a model of [its pace](r2002-the-bridge-flooded-its-broker.md), by that pace's author (a model).

**How it showed.** A mine of 40 readings a second, whose archive was filled every 20 minutes, was 306,000 messages behind after six hours, and losing 54,000 more each hour.

**Cause.** The pace rose only to what three of the last four spans had reached, and the longest span was ten minutes. Half of those were empty, so it stayed at 25 a second. The only cure was an option, `--catch-up`.

| option | against it |
| --- | --- |
| go only by when events were stamped | The last surge of an old archive would set the pace |
| drain whatever waits within an hour | A first start on a month's archive floods the broker |
| the backlog over its age | By calculation it settles at two and a half periods behind, and never catches up |
| **the same rule, over spans that double from 10 s to a week** | It must learn again after a restart |

Only the last was built.

**Fix.** That, and the option is deleted. Bursts that are a little further apart than a span can fill three spans of four, so the mean of the four caps the rate too.

| readings a second; filled every | behind before a filling, at most, before | now | caught up for good after | fastest pace |
| --- | --- | --- | --- | --- |
| 40; 20 minutes | 306,000 in 6 h, and growing | 36,000 | 1.3 h | 75 |
| 100; 20 minutes | 1,530,000 in 6 h, and growing | 190,000 | 2.3 h | 150 |
| 40; an hour | 810,000 in 16 h, and growing | 108,000 | 4 h | 75 |

These are of the bridge's own `Pace`, on a clock of the test's. Alarms go ahead of all of it.

**What failed.** Counting each event in all 17 spans made the test's plays take 27 s. Events are now first counted by the second.

**Cost.** Nobody can hurry a quiet mine's old archive past about 25 messages a second.

**Test.** `tests/stream/pace.py` plays the first row.
