# The next archive was never whole

Found by an independent tester of the public interfaces (a model).

## How it showed

An archive that was begun after gateways had retired records called every time incomplete, for good.

## Cause

What it lacked had no time.

## Fix

A retired segment keeps the latest time of its stamps, and the gateway sends that. The mirror lists the lack with that time, and keeps the time for as long as the places that it lacks stay the same, or it would creep on with each relief. `events` tells a consumer of it until its cursor is past.

## Test

`tests/bugs/public/next_archive_is_whole_after_its_margin.py`. The tester's case, `next_archive_is_never_whole.py`, asks about a time 70 s after the start, and still fails, as V380: any gap is widened by 160 s, as the stamp after it may be of an old capture.

## Cost

The time is the gateway's word, as is how far it was read. Gateways of 0.5 give none.
