# S10: anchors fed by the mine's own NTP server widened it

Found by a reviewer of the hosts (a model). When the real feeds stopped, the mine went to 20 ms and still called itself fed.

## Cause

An anchor took any server's word, a meshtime device's too.

## Fix

A reply at stratum 1 with the id `XMSH` is refused. A loop through another server carries no such mark: see [T51](../time/t51-timing-loop-through-a-server.md). Two tests used the product's
own reply as a stand-in for a true server; they give it another id.

## Test

`NtpSample.RefusesTheTimeThatAMineServes`.

## Cost

One mine cannot feed another directly.
