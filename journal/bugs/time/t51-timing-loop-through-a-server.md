# T51: An anchor is fed the mine's own time through another server

Found by a reviewer of the hosts (a model), with [S10](../service/s10-timing-loop.md).

## How it showed

By reading. A server that follows a device, or chrony on one, passes the mine's time back to an anchor, and the mine calls itself fed when its real feeds have stopped.

## Cause

Only the first server in a chain carries the id `XMSH`.

## Fix

The stratum is the one mark that every server passes on. A device serves at stratum 10, and the shipped chrony.conf at 11. An anchor refuses any server above 10, so no chain can lead back.
A server that also has a true source then prefers that.

Looking the reference id up as an address would find only chains of one, and would have the anchor send to hosts that nobody named.

## Cost

A true server at stratum 11 or more is refused. At most five servers can follow a device in a chain. A client that insists on stratum 1 must be told otherwise.

## Test

`NtpSample.RefusesAMinesTimeThroughAnyNumberOfServers`
