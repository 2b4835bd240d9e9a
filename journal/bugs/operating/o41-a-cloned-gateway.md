# O41: A cloned gateway is never named

Found by an independent tester of the fixes (a model). 0.3 has it too.

## How it showed

A spare ran from a copy of the gateway's folder, and took the mine's reports in turns. The gateway said Healthy, and GO for itself.

## Cause

A clone was known by two boots in one table, and a gateway's health goes only into its own.

## Fix

A gateway that hears a newer advert under its own key outbids it, as it may be an earlier start's. If another then outbids that round, it reports itself as cloned for four minutes.

## Cost

After a start with a date far ahead, whoever recorded its adverts can replay them to raise this alarm, once for each. The clone still takes reports until it is switched off.

## Test

`Gateway.IsACloneOnlyIfAnAdvertOfItsOwnOutbidsItASecondTime`
