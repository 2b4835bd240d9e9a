# T390: An assurance lapses on a starved host

Fixed: `wait` has the daemon publish the whole assurance beside the shared page. Found by an independent tester of clients' records under faults (a model).

**How it showed.** The daemon ran at low priority beside 24 busy programs. Within an assurance of 30 s, 36 to 60% of answers were wider or had no time.

**Cause.** The shared page reaches only about 1.1 s ahead, and a starved daemon does not renew it in time.

**Fix.** The daemon draws one outlook after another from the grounds that it has promised to fall back on, and leaves them in a file beside the page. Past its horizon, a reader takes its bounds from those, and its time from the page.
The page says for how long that may be done, in four bytes that were padding. So a fault of the counter, or a turn of the clock, withdraws both in one write.
The daemon locks the file, so the page of one that has died still gives out within seconds.

| option | why not |
| --- | --- |
| A longer page | Readers that are already installed check its size, and would fall back on the socket |
| A later horizon | One straight edge cannot keep both 200 µs for 5 s and 2 ms for 30 s. A dead daemon would also stay "synchronized" |
| A gentler widening past the horizon | It is the same both ways, so it must cover the counter's offset: 3 ms in 30 s at 100 ppm |
| Publish every forecast | The daemon makes one every 3 s for its own log. A dead daemon's page would then always answer for a minute |

**What remains.** The clock runs on at its last rate. If it was being slewed as the daemon was held up, it can leave the interval, which is then stretched to hold it. The answer is right, and may be wider than was assured.

**Test.** `Assurance.*`, `PageTest.KeepsToWhatWasAssured*` and `recorder/assurance_lapses_on_a_starved_host.py`.
