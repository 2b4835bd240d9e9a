# The stream was silent about a first try that it could not compare

Found by an independent tester of the clients (a model).

**How it showed.** `events` gave a retry 61 s late with no caution, if the first try had no time or was of the last era.

**Cause.** It cautioned only where the two answers proved an order.

**Fix.** It orders their starts as the timeline does, and cautions unless the event's is proven first.

**Cost.** A first try is in doubt if a retry from a start with no time has also arrived, as it is in the timeline.

**Test.** `tests/bugs/clients/stream_is_silent_about_an_undated_first_try.py`.
