# O72: `mine` says to mend sound feeds after a restart

Found by an independent tester of the operator's tools (a model).

## How it showed

For two to five minutes after a restart of all daemons, `mine` said to mend three feeds that gave true time to 30 us.

## Cause

No device is anchored while the bound closes, and a report does not say why.

## Fix

The finding says only what is known, and the advice is to wait, and then to mend only a feed that its anchor warns of. The wait itself is unchanged.

## Test

`MineViewTest.ItTellsOfTheLastVoterAndOfALostFeed`

## Cost

None.
