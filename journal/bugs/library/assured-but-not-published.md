# `wait` assured what clients could not read

Found by a tester that had not written the code (a model).

**How it showed.** `wait` assured 30 s, the daemon was held up, and the library had no time after 4 s. It took a full `/dev/shm`, or a daemon that had started on a read-only disk.

**Cause.** The daemon answered before it wrote the forecasts, and swallowed a failure. That also dropped any earlier assurance. After a read-only start, readers looked for the forecasts through the link that the last start had left, while they had mapped the spare page.

**Fix.** The answer follows the write, and a failure is a refusal, on which `wait` assures nothing. So is a forecast that no longer reaches far enough, and a daemon that could make no page. An assurance that still stands is kept. A reader remembers which page it mapped.

**Tests.** `host/assurance_is_given_though_it_was_not_published.py` and `host/assurance_lapses_after_a_start_on_a_read_only_disk.py`.
