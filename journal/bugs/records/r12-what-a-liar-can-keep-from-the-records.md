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
| forged lists of neighbours | A list is signed for its sender's present start, which its beacons prove, and is numbered |

A signature alone would not do. A device's lists from just after its start are short, which makes it look far away, and a liar could replay those. A device that restarts
has forgotten the numbers, so its neighbours tell it their lists again. A MAC for each neighbour would be shorter in a tunnel, but longer in a crowd.

A liar can still falsify its own list, and so be one of the two holders. That is why there are two.

## Test

In `src/device/log`: `OneLiar.AFarHolderThatAnswersAndKeepsNothingIsFoundOut`, `.ForgedListsOfNeighboursBringNoHolderNearer`, `.ReplayedListsOfNeighboursBringNoHolderNearer`
and `Issue.NoEntryIsTooLongToComeBackOrToReachAnArchive`.

## Cost

A list is 66 bytes longer, and is sent four times after each change of neighbours. Only one with a new number is verified.
