# R12: What a liar can keep from the records

Found by a reviewer of the records (a model), by reading.

## How it showed

A far holder can answer and keep nothing. Forged lists of neighbours bring holders nearer. An archive has no quota for each issuer. Entries of over
16,000 bytes never reach a gateway.

## Cause

A far holder's word is never tested, and lists of neighbours are not signed.

## Fix

| part | fix |
| --- | --- |
| a far holder that keeps nothing | Each check names one entry by chance, with a nonce. The holder answers with a hash of both. One that claims the entry and cannot is given up, and gets no more. Eight bytes cross the hops, where the entry would be thousands |
| an entry that outgrows a message | An entry of stamps ends before its stamps and evidence could pass about 14,000 bytes, and a journal's at 8,192. Readings that were captured far apart had made one that neither reached an archive nor came back |
| an archive's quota | R100 |

**Still open:** forged lists of neighbours. A signature or a MAC for each neighbour would not be enough. A device's lists from just after its start are short,
which makes it look far away, and a liar can replay those. The lists would have to be tied to the sender's present start, which the log does not know. That was
not tried. The two holders are still sound devices, and the far copy is still made.

## Test

In `src/device/log`: `OneLiar.AFarHolderThatAnswersAndKeepsNothingIsFoundOut` and `Issue.NoEntryIsTooLongToComeBackOrToReachAnArchive`. What is left is in
`OneLiar.DISABLED_ForgedListsOfNeighboursBringNoHolderNearer`.
