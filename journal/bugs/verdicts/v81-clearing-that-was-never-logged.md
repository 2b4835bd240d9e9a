# V81: An earlier release's lost clearing leaves stamps in doubt

Found by a reviewer of the inquiry (a model).

## How it showed

It is what the fix of V24 left, in journals that 0.3 or earlier wrote.

## Cause

A flag with no clearing after it looks the same as one that is still up. Trails have links to flagged neighbours too, so they do not tell.

## Fix

A later receipt from the accuser does not tell: version 0.3 signed receipts for flagged neighbours as for any other. But the evidence of its stamps names whom it relied on, and it relies on no neighbour that it has flagged.
So a flag with no clearing ends at the first such stamp, unless the accuser had used up its ration of accusations. That mended three of four simulated mines of version 0.3, each with another accuser.

To be absent from the evidence's list of flagged neighbours would end more, but a device also forgets a faulty neighbour that goes out of reach.

Nor can the inquiry redo the accuser's check from its trails. Those are 20 s apart. A counter that steps and steps back between them stays flagged, stamps false times, and leaves the same trails and the same lack of a clearing. So any rule that clears this archive clears that one.

Open where no later stamp relies on the accused. Doubt is the safe side, and the finding says that one accuser is alone.

## Test

`tests/bugs/inquiry/accuser_relies_on_the_accused_again.py`. The rest is `tests/bugs/inquiry/clearing_that_was_never_logged.py`. Version 0.3 wrote both archives.
