# L11: `capture` succeeded after the daemon was killed

Found by an independent tester of the clients (a model). It gave moments that no daemon would stamp.

## Cause

It ignored the page's age.

## Fix

Once the page refuses, `capture` needs the socket to take a connection. A paused daemon's does, so its captures stay good.

## Test

`ClientTest.ALapsedPageGivesMomentsOnlyWhileItsDaemonListens`.

## Cost

For the page's last 3.4 s a dead daemon still gives moments.
