# After a crash, a long log's last alarm was an ordinary stamp

Found by a tester that had not written the code (a model).

## How it showed

After one `kill -9`, an alarm was called delivered, and never crossed the cut in the cable. In a log of 28,000 entries, a keyed alarm then waited 12 s and was signed as a possible retry.

## Cause

A row of the index that lists over 256 ranges is not saved with each entry. Mending it restored which entries are stored, but not which are alarms, nor which a holder has signed for. It also put all the log's keys in doubt, so the whole log was read again.

## Fix

Mending reads both from the rows that the index lacks, on holders too. A packed entry shows its alarms without its evidence, so that takes no further read. An alarm that arrives below the log's end, where mending does not look, saves the row.

Only the keys of those entries are written again. They are counted apart, or they would hide the loss of an older key.

Two more of the kind were mended by reading. An index that could be read only late dropped both sets. And `past_ration` was not saved, so a restart gave a stuck sensor's whole backlog the class of alarms.

## What failed

Saving the row with every alarm was the first plan. A stuck sensor in a long cut would then write its longest row ten times a second, and it would not help a store that 0.7 left after a crash.

## Test

`AfterACrash.*` in `log_test`.

## Cost

A row that lists alarms past the ration has version 6, which 0.7 rebuilds as it would a damaged one. All others keep version 5.
