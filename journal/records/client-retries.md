# What a client does when a stamp gets no reply

The library resends only events that have a retry key, and reports the rest as in doubt.

**Status:** Partly replaced: a resent event is [no longer refused](a-retry-key-names-an-event.md) after a restart.

**The problem.** A daemon can die after it has saved a stamp and before it replies. Sending the request again stamps the event
twice, and the second stamp is about the wrong instant. Giving up may leave an event unstamped. This was reasoned, not measured;
the tests kill a daemon in mid-batch and hang up on a request.

**Options.**

1. Give every event a random retry key and always resend. It costs an index row on the disk for each stamp, and does not help a
   caller that itself crashes, since the key dies with it.
2. Never resend. Every caller then writes the same loop.
3. Resend only events whose caller gave a key, and report the others as *in doubt*, apart from *never sent* and *refused*.

The third was chosen. Two details keep it from giving a wrong answer:

- The client captures the counter before it sends. A request that is resent, or that waits in a paused daemon's socket, is still
  about the instant of the call. If the new daemon has no record of it, it is refused, as the old counter means nothing now.
- The key that the device stores is a digest of the caller's text and the event's digest. A script that uses one key for two
  files gets two stamps, not the first file's record twice.

Python binds the C library instead of speaking the socket's protocol, so these rules are written once.

Timing each call through C, Python and the command line showed one large gap: a batch of 1,000 took 837 ms from the command
line and 55 ms from C, since each record's file and folder were synced in turn. Sixteen writers, whose syncs share flushes, took
359 to 599 ms in three runs on a busy machine. One `syncfs` was not tried, as it would wait for every other program's writes too.
