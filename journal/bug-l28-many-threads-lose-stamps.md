# L28: Many threads lose stamps

Found by an independent tester of the clients (a model).

## How it showed

400 threads shared one client, and only 259 stamps were issued. 200 threads were all served.

## Cause

Each call takes a connection of its own, and the daemon serves only 256.

## Fix

Open: no fix has been tried. Calls should wait for one of a few connections.

## Test

`tests/bugs/host/many_threads_share_a_client.py`
