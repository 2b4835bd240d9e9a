# C2: An unfinished message shuts all others out

Found by a reviewer of the code (a model).

## How it showed

One neighbour sent 11 KB of a message and then only asked about it. All 19 devices went into holdover.

## Cause

All senders shared one budget for unfinished messages, asking renewed them, and past the budget every new message was refused.

## Fix

- A message of one piece needs no room, and never waits.
- Each sender counts for at most 2 KB against others, and the lowest class waits only from 4 KB. Strangers count as one sender.
- A message that has waited a round is let in, as a liar can use several neighbours' names.
- Past the ceiling, the sender that holds most loses a message.

## Options

A sketch let old messages give way, which a sender that starts again defeats. Under the old ceiling of 24 KB, a liar that holds 12 KB would push out every longer message.

## Cost

The ceiling is 36 KB. Each piece that is kept walks the table twice more.

## Test

`HostileAir.ASenderThatKeepsMessagesUnfinishedHoldsUpNobody`, `MadeUpSendersCountAsOne` and `UnfinishedMessagesInNeighboursNamesCostAboutARound`
