# R83: One copy just after a cut heals

Found by an independent tester of the radio (a model). One of the core (a model) saw two copies at 6 of 50 starts with 30% loss.

## How it showed

A stamp that was asked for just after a heal came back at once with one copy, beside five sound neighbours.

## Cause

Until a neighbour's next beacon, a healed cut looks like a cut.

## Fix

A device that has lost neighbours listens for a beacon and a half before it issues a stamp short, and again once one is back. After a start it listens for 12 s
if it hears only one of those that its disk names.

**Still open:** a client that asks within 0.2 s of its last answer is not held up. If it were, a device behind a fall would serve such a client about one stamp
a second, and events would be lost while it fell behind. The stamp's count is true.

No rule can close that. Before its first beacon, a healed cut looks like a cut, so the only safe answer is to listen after every request, and that is the wait which such a client cannot
afford. The stamps of the half second before the heal have one copy in any case. What can be done is to shorten the time for which both are at risk. Attempts to copy them rested
for up to 30 s during the cut, and that rest now ends when a neighbour is heard.

## Test

In `src/device/log`: `NearDebt.AStampJustAfterACutHealsHasThreeCopies`, `.AStampAtAStartWaitsForANeighbourThatIsSlowToBeHeard` and
`.ADeviceThatIsCutOffKeepsUpWithAClientThatAsksOneAfterAnother`, and `.AStampThatWasIssuedShortIsCopiedAsSoonAsTheNeighboursAreHeard`. What is left is in
`NearDebt.DISABLED_AStampJustAfterACutHealsHasThreeCopiesThoughItsClientIsInAHurry`.

That part is open as R428. An independent tester of suspected bugs (a model) showed it on daemons: `suspects/one_copy_after_a_heal.py`.

## Cost

A lone stamp of a device that is cut off takes about a second. The lossy starts were not run again.
