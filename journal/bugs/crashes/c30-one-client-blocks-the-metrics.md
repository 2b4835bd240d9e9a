# C30: One client blocks the metrics

Found by an independent tester of the clients (a model).

## How it showed

None of 20 scrapes was answered meanwhile.

## Cause

All clients share the server's places, and a request whose client has gone is still served.

## Fix

Connections are counted by the path that they ask for. The most crowded path gives way first, and is served last. A share for each address was
rejected, as on loopback or behind a proxy all have one. A flood of `/metrics` itself still competes with other scrapes.

## Test

`tests/bugs/host/hasty_client_leaves_metrics_up.py`

## Cost

None.
