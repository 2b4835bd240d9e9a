# L28: Many threads lose stamps

Found by an independent tester of the clients (a model).

## How it showed

400 threads shared one client, and only 259 stamps were issued. 200 threads were all served.

## Cause

Each call takes a connection of its own, and the daemon serves only 256.

## Fix

At most 128 of a client's calls stamp at once. The rest wait, with their instant already captured.

## Test

`tests/bugs/host/many_threads_share_a_client.py`

## Cost

Past 128 threads, stamps queue in the client.
