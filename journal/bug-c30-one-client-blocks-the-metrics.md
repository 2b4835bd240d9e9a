# C30: One client blocks the metrics

Found by an independent tester of the clients (a model).

## How it showed

None of 20 scrapes was answered meanwhile.

## Cause

All clients share the server's places, and a request whose client has gone is still served.

## Fix

Open: no fix has been tried. One address should have a bounded share.

## Test

`tests/bugs/host/hasty_client_leaves_metrics_up.py`
