# One NTP server counts as two feeds

Found by an independent tester of suspected faults (a model).

## How it showed

Two anchors asked one server that was 5 s fast. Stamps of ±250 us were anchored, and verified.

## Cause

No device knew where a feed came from.

## Fix

An anchor's beacon carries a hash of its server's address. Of those with one hash, a device takes only the one that most others bear out, so a liar gains nothing by copying a hash. `status` warns.
Silencing the anchor with the higher number would have missed anchors two hops apart. Two servers with one source of their own are not told apart.

## Cost

Five bytes in such an anchor's beacon. A mine whose anchors all share a server is no longer anchored.

## Test

`suspects/one_server_counts_as_two_feeds.py`
