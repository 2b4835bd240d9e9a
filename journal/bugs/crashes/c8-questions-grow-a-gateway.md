# C8: questions with no key grew a gateway's memory

Found by a reviewer of the daemon (a model). 100,000 questions about logs that never were left 165 bytes each, in every gateway.

## Cause

The archive kept a tally for each log that it was asked about.

## Fix

It keeps one only for a log of which it has an entry. A peer's address on the cable is forgotten after 10 s of silence, so one wrong datagram cannot
misdirect it for good.

## Test

`KeptArchiveTest.QuestionsAboutLogsThatNeverWereLeaveNothingInMemory`.

## Cost

Each such question reads the volume's index.
