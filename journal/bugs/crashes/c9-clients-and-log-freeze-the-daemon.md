# C9: four clients, or a full log pipe, froze a daemon

Found by a reviewer of the daemon (a model). Pipelined requests for reports held the loop for 45 s. A log that nobody read held it for good.

## Cause

All the requests of one read were served at once, and the loop's thread wrote the log.

## Fix

Clients are served in turn, one request each, in slices of 5 ms. A request keeps the instant at which it was read. The log has a thread and a queue of
64 KiB; a caller waits 10 ms for its line, unless an earlier one is still unwritten. Sharing one report among a read's requests was rejected, as other
slow requests remain. Polling before each write does not help with a file on a stalled disk.

## Test

`ClientServer.AFloodOfSlowRequestsHoldsUpNeitherTheLoopNorAnotherClient`; `tests/bugs/host/daemon_is_never_held_up.py`.

## Cost

One more thread. Lines are dropped, and counted, while the log is not read.
