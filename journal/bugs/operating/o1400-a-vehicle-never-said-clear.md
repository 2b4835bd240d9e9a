# O1400: A vehicle never called a far copy clear

A vehicle's `get` now asks its holders, and says `clear` once two of them have just had their own far copies proved.

**Cause.** A vehicle's holders make its far copies. What they tell it of those has no date, and `get` goes only by fresh words. So it gave null until two archives had the stamp.

**Fix.** The question names the entry in the field `places`, which only archives had read, so no format changes. The holder treats it as a client's `get`: it has the far holder prove the entry, waits up to 5 s, and states only what is freshly proved. Nothing is sent unless a client asks.

| option | why not |
| --- | --- |
| Go by the word that ends `exposed` | It may be hours old, and a fall may have taken that far holder since |
| One holder's fresh word | One liar could make a stamp clear. One gateway's word is not enough either |
| The vehicle asks the far holder itself | It would need that one's name and way, in a new field, and a map that proves the distance |

**Cost.** The second holder makes its far copy after 30 s, so `clear` is null until then. It is null too once a holder is dead, or the vehicle knows no way to it.

**Tests.** `tests/bugs/records/vehicle_never_says_clear.py`, `HandOver.AVehicleCallsItsStampClearOnlyWhileItsFarCopiesAnswer` and `HandOver.OneHoldersWordDoesNotMakeAStampClear`.
