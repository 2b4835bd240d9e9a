# One holder's word ended a vehicle's report, for good

Found by a reviewer that had not written the code (a model), by reading.

**How it showed.** A lying lead could claim a far copy, and the vehicle stopped reporting the stamp. If one fall took both holders later, nobody watched the far copies. And a vehicle that was away while an archive died came back to holders that had been relieved, so no far copy was ever made.

**Cause.** Assurances went into one saved set, with no speaker and no date.

**Fix.** Each holder's `Copy` has its own assurance and date, and it takes two devices' words. A vehicle that asks about an overdue entry names it, and a holder that was relieved by words that have since lapsed answers for it again. See [one meaning of clear](../../records/one-meaning-of-clear.md).

**What failed.** Wanting both holders' words everywhere made a calm mine with one gateway report stamps as late, as the second holder waits 30 s. That archive's word is as independent as a holder's, and now counts. The lab's audit then found a holder that answered for ever and never assured, so a safe stamp stayed reported. It is replaced after 90 s of that, if the other holder has got the entry out.

**Cost.** With no archive in reach, a vehicle asks both holders, and one holder each 4 s at most to renew their words.

**Test.** `HandOver.OneHoldersWordDoesNotEndTheReport`, `AVehicleMissesHoldersThatHadAssuredIt`, `AStampGetsAFarCopyThoughItsVehicleWasAwayWhenArchivesWereLost` and `AHolderThatAnswersAndNeverSendsOnIsReplaced`.
