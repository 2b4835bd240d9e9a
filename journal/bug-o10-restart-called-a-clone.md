# O10: A restarted gateway is called a clone

Found by an independent tester of the operator's tools (a model).

## How it showed

One restart in 256 was, with advice to empty its folder.

## Cause

A report has 8 bits of the boot, and one return to an earlier value within 10 s counted as proof.

## Fix

One return counts only if the two reports were made under 2 s apart, and never for a gateway's own. Two returns by chance are one in 65,536. Sixteen bits of boot took the mine's traffic over its limit.

## Test

`MineTable.AGatewayWhoseBootComesRoundAgainIsNoClone`
