# The timeline said what to add to a possible retry for UTC

Found by a checker of clients' records (a model).

**How it showed.** An alarm was lost with its disk and repeated 20 s later. Its row had no `utc`, but the command said to add ±41 µs for that.

**Cause.** `utc_doubt`, and the page's copy of it, passed over only rows in doubt.

**Fix.** They pass over possible retries too. Only the words of the caution had marked those, so a row now has `no_later_than`, and the page says so before the time.

**Test.** `Timeline.NothingIsSaidOfTheUtcOfAPossibleRetry`.
