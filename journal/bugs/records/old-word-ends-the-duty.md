# An old word that stamps were clear could be played again

Found by an independent tester of the core (a model).

## How it showed

A far copy was lost, the holders were told, and the issuer was destroyed. A radio with no key played nine old requests. Nobody then sent the stamp on, or reported it.

## Cause

That word was sealed but not dated, as it had only ever grown. The fix that let an issuer take it back made it matter when it was said.

## Fix

Its seal covers the holder's epoch, and a holder draws a new one when the word is taken back. Counting each seal once would not stop a frame that was jammed and kept, and would turn the epoch every 256 stamps.

## Test

`tests/bugs/records/old_word_ends_the_holders_duty_again.py`, and `Stranger.CannotEndTheHoldersDuty*`.

## Cost

After a relapse, each neighbour of that holder needs one more round trip, once.
