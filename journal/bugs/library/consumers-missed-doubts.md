# Consumers of `events` missed doubts, and their alarms waited for others'

Found by testers that had not written the code (models). [One state](../../archive/what-a-consumer-was-told.md) now mends them all. The tests are in `tests/bugs/clients`, unless they have a path.

| how it showed | cause | test |
| --- | --- | --- |
| With a `--roster` that had an update which was not yet installed, no doubt was ever told | The judge read that file again and the follower did not, and doubts waited for the two to agree. Both now use the follower's, which follows the file | `follower_with_a_newer_roster_tells_no_doubts.py` |
| With `--after end`, a revocation during the first judgement was never told | That judgement was dropped for its older roster, and all doubts of the second counted as told | `follower_from_the_end_swallows_a_doubt.py` |
| A doubt from a retry was never cleared | It was kept in a set that nothing cleared | `follower_never_clears_a_doubt_from_a_retry.py` |
| A consumer that stopped between two lines never got a doubt from a retry | The docket doubted the later try, which was dropped as no event. It is now taken to its event | `consumer_that_restarts_is_never_told_of_a_doubt.py` |
| A doubt that ended while the consumer was away was not taken back | The cursor's sum did not say which had been told | `tests/stream/revisions.py` |
| A plain consumer was never told that a device may have stopped (V1200) | That line needed `--news` | `plain_follower_misses_a_caution.py` |
| After a revocation of 200,000 stamps, alarms waited 51 s | All doubts were looked up twice, and told in one go. They now go 256 at a time, and an entry is checked once for all its stamps | `tests/stream/revisions.py` |
| A poll printed nothing while a `timeline` was paused | It waited for the catalogue's lock without end | `timeline_holds_up_a_polling_consumer.py` |

**Cost.** A plain consumer gets a third kind of line. A run that finds the catalogue locked for 10 s exits 1, where it waited.
