# C100: A client that floods `/metrics` keeps it from others

Found by reading, after the fix of C30.

## How it showed

While one client asked for `/metrics` without waiting for replies, another's scrapes were closed unanswered.

## Cause

Connections were told apart only by their path.

## Fix

Whoever has the most connections gives way first and is served last: by address, then by path, then by the very words of the request.
Two programs that send the same bytes from one address cannot be told apart.

## Test

`tests/bugs/host/hasty_client_leaves_metrics_up.py`

## Cost

None.
