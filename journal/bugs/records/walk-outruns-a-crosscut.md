# A walk outran the news of a cross-cut

Found by an independent tester of the core (a model).

## How it showed

With no survey, two minutes after a cross-cut opened, `get` said `clear: true`. A fall on 16 devices then took every copy.

## Cause

The issuer walked again within 2 s of the opening, while relays beside the junction still vouched by old lists. That proof lasted nine minutes. A walk in flight also outlived the opening, and an opening within a minute of another was dropped.

## Fix

An opening cancels the walk, and the next waits 12 s. As lists can be lost too, a proof lasts only four times as long as the calm before it. An opening that comes too soon waits for its turn.

An opening is still one unacknowledged message from each device. If all of them are lost, the old proof stands until it is renewed.

## Test

`tests/bugs/records/walk_outruns_a_new_crosscut.py`, and `Crosscut` in `src/device/log/storm_test.cpp`.

## Cost

With no survey, far copies are reported as exposed for 12 s after an opening, and take two or three more pairs of walks.
