# One NTP server counts as two feeds

Found by an independent tester of suspected faults (a model).

## How it showed

Two anchors asked one server that was 5 s fast. Stamps of ±250 us were anchored, and verified.

## Cause

No device knew where a feed came from.

## Fix

An anchor's beacon carries a hash of its server's address. Of those with one hash, a device takes only the one that most others bear out, so a liar gains nothing by copying a hash. `status` warns.
Silencing the anchor with the higher number would have missed anchors two hops apart. 

The beacon also has a hash of the server's upstream, from its reference id. Feeds count once if any of their names meet. One name would not do, as two anchors may poll a server on either side of its change of upstream.
NTP shows only one step, so servers whose sources meet further up still count as two.

## Cost

Five or nine bytes in such an anchor's beacon. A mine whose anchors all share a server, or its upstream, is no longer anchored.

## Test

`suspects/one_server_counts_as_two_feeds.py`, `time/one_upstream_counts_as_two_feeds.py`
