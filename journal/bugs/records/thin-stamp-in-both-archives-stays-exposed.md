# A stamp of one receipt stayed exposed in both archives

Found by a tester that had not written the code (a model).

**How it showed.** It reached the second archive by cable, and was still reported 150 s later.

**Cause.** An archive that lacked a receipt counted only once this device had sent it all that it has, which waits five minutes.

**Fix.** It counts if it lacks no more than an archive that has been sent all.

**Test.** `Exposure.EndsOnceTwoArchivesHaveAStampOfOneReceipt`.
