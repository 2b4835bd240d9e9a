# A sample clock forgot that samples were lost

Found by a tester that had not written the code (a model).

**How it showed.** Twelve samples were lost at 6 kHz. The next 66 ties were refused, and then one fitted. Answers were then up to 1.9 ms out, at ±63 us. After a digitizer's reset they were 4 s out.

**Cause.** One flag held the doubt, and any tie that fitted cleared it. The tolerance grows with distance, so in the end one always fits, and it was then narrowed by the ties from before the loss. A tie that was out of order threw before the flag was set.

**Fix.** Ties belong to stretches, and nothing is carried from one to another. A tie goes on with the old stretch only if it refutes the one refused tie: lost samples never come back, so that is evidence of a bad timestamp. If a refused tie was also out of order, every number may stand for two samples, so none has an answer.

| option | against it |
| --- | --- |
| a contradiction ends the clock for good | One bad timestamp would silence a program that follows the manual, and carries on |
| go on if only one tie was refused | With ties seconds apart, the second after a loss already fits |
| begin a stretch at the refused tie | If that is the bad timestamp, its stretch is wrong |

**Left.** A loss that is smaller than the ties' own errors is found late or never. The bounds assume that every sample is counted.

**Tests.** `SampleClock.LostSamplesAreNotForgottenWhenALaterTieFits`, `OneBadTimestampCostsNoSample` and `AfterAResetNoNumberOfEitherCountHasAnAnswer`.
