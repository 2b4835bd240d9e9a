# After `collect --free`, a retry was stamped again with no mark

Found by a tester that had not written the code (a model).

## How it showed

A failing disk left a keyed stamp on its holders alone. A collector freed those. After a restart the retry got a second stamp, 20 s late, which `verify` passed with no caution.

## Cause

Holders listed only what they still held, and forgot a log once it was empty. So nothing told the issuer that its log had gone further than its disk.

## Fix

A holder keeps the index row of each issuer's latest log, and says where that ended. An issuer whose disk has less marks possible retries for an hour. It saves the ends that it has heeded, or a former holder would cause that after every start.

That also narrows the case of a disk that is put back to before a try: it is now unmarked only if no neighbour has ever held that try or a later entry. Marking the first hour of every start would close the rest, but take UTC from every keyed stamp after each sound restart.

Another tester then found a second way. A stamp was freed, and the gateway that had it lost its archive or its role. The device still had the key, and rightly stamped again rather than call the first archived, but with no mark. Such a key now marks it, as does one from 0.4.

## What failed

Keeping the last entry itself would be proof, and need no new field. But `--free` would then never empty a holder, so it was not built.

## Test

`PossibleRetry.IsSignedIfHoldersHaveErasedATryThatTheDiskLacks`, and the two after it.

## Cost

A row for each former issuer, and a few bytes in an inventory, which 0.7 passes over. Holders of 0.7 say nothing. The end is unproven, so a liar can cause an hour of marks after each start. One word must do, as a stamp may have had one holder.
