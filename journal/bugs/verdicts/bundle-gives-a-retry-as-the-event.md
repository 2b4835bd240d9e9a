# A bundle gave a retry as the event

Found by an independent tester of the inquiry (a model). A verified bundle put a shot after an alarm that it preceded by 21 s.

## Cause

A note dated a timeless retry into the span. The excerpt took that try, and not the first, so it had nothing to fold.

## Fix

The judgement of an event names all the stamps that it read, and an excerpt with one try takes them all. A maker who leaves the first try out on purpose is still not caught, as the root ties tries together only by their own times. That stays an open bug, since it needs a new manifest.

## Test

`tests/bugs/inquiry/bundle_gives_a_retry_as_the_event.py`.
