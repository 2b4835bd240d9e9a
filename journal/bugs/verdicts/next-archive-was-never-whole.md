# The next archive was never whole

Found by an independent tester of the public interfaces (a model).

## How it showed

An archive that was begun after gateways had retired records called every time incomplete, for good.

## Cause

What it lacked had no time.

## Fix

A retired segment keeps the latest time of its stamps, and the gateway sends that. The mirror lists the lack with that time, and keeps the time for as long as the places that it lacks stay the same, or it would creep on with each relief. `events` tells a consumer of it until its cursor is past.

## Test

`tests/bugs/public/next_archive_is_never_whole.py`. It asks about a time 70 s after the start, and at first still failed, as V380: any gap was widened by 160 s, as the stamp after it may be of an old capture.

The gateway's own time for the retired records could have ended that, but nobody signs it. Receipts do better: the missing entries were signed before the next, so they are no later than when its holders had it. If two had it within 20 s, the gap now reaches only that far. Its words say so, which needs no new field in a manifest.

## Cost

The time is the gateway's word, as is how far it was read. Gateways of 0.5 give none.
