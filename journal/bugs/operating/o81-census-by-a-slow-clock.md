# O81: A census finds one device alive, and `new-era` seats only that one

Found by an independent tester of the operator's tools (a model). Version 0.3 has the same numbering.

## How it showed

The asking device had restarted since the last census, and the computer's clock read less than it had then. With seven sound devices, `reseat` found one voter, and `new-era` installed an era with one seat.

## Cause

A call is numbered by the clock, or above the last that the asking device remembers. The others drop one that is not above theirs, and told nobody.

## Fix

A device answers an older call with its latest, which floods back to the caller, and the command calls again above that. As anybody can replay a call, a device does so at most once in 120 of its gaps between frames: 6 s on a wire.
Numbers begin again with a new signer, as the old one's calls no longer verify and could not be passed on.

To keep the number in the authority's folder would fail for a folder that is recovered or restored, which is just when a census is wanted.

## Test

`Census.ACallerThatHasForgottenTheLastNumberIsToldIt`, `Census.ANewSignerBeginsItsOwnNumbers`. The tester's case on real daemons passes.

## Cost

Replayed calls can draw four frames from a device in that span.
