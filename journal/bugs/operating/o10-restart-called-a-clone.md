# O10: A restarted gateway is called a clone

Found by an independent tester of the operator's tools (a model).

## How it showed

One restart in 256 was, with advice to empty its folder.

## Cause

A report has 8 bits of the boot, and one return to an earlier value within 10 s counted as proof.

## Fix

A gateway's own reports, which it makes at once when it starts, need two returns: one in 65,536 by chance. Another device would have to restart and report within one round. Sixteen bits of boot took the mine's traffic over its limit.

## What failed

Asking that the two reports be made under 2 s apart. Twins hear an advert at different times, so a clone went unnamed in 4 runs of 4.

## Test

`MineTable.AGatewayWhoseBootComesRoundAgainIsNoClone`
