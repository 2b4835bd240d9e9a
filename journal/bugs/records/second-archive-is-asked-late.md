# Stamps that both archives had were reported as exposed for minutes

Found by an independent tester (a model), in a mine with no far copy to prove.

**Cause.** When a gateway returns, devices ask at once what it has. The cable may fill it only later, and nothing tells them. The next word came with the copy for a second archive, after five minutes. That order is by reading, and the test scripts it.

**Fix.** Once the oldest exposed entry has rested on one archive's word for 30 s, its device asks again, and each later question waits as long as all before it. None goes on crowded air, or in a mine with one gateway.

**A wrong guess.** The first test only stopped a gateway or its cable for 4 to 100 s, and passed without the fix: so small a debt is made up before any device asks.

**Test.** `OneArchivesWord.IsSoonJoinedByThatOfAnotherWhichTheCableHasFilled`.
