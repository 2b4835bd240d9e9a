# One ledger of dated statements, and one assessment

Reports and the sender now draw on one pure function, `assess`, and an archive counts only while its word is recent. A destroyed gateway makes nothing clear after 25 s,
where it did for 100 s, ten minutes or six hours. Its stamps are copied again within three minutes, where that took twelve. No stored format changed.

**Status:** Partly replaced by [one meaning of clear](one-meaning-of-clear.md), which dates holders' words too, and gives a client none from before its request.

## The problem

"Exposed" was worked out twice. Reports left out gateways that were silent when asked, and the sender counted them, so stamps were reported and not copied (R925).
And nothing was dated: a gateway counted until some event made the device ask again. Each missing event was a bug (R520).

## What a statement needs

Each archive's `Copy` has the time of its last word, and the *edition* of the gateway through which that came. The difficulty is to renew it at no cost in air,
as most devices never hear the second gateway that has their entries.

| way | cost | verdict |
| --- | --- | --- |
| Each device asks each two rounds | a question and an answer for each device and log, which nothing merges | not built |
| Adverts list the gateways that are out of touch | a sealed district has more than one frame holds | not built |
| A gateway changes its edition when it loses touch with another | one inventory for each device, for each loss of a cable | chosen |

So a round with the same edition vouches for the whole cable. That is second-hand, so it counts as 27 s old: good for reports, and never for a client or an erase.

## Three states, not two

| a word is | reported | sent again |
| --- | --- | --- |
| recent | clear | no |
| lapsed: 96 s old | exposed, and `clear` is null | no; the archives are asked |
| refuted: its archive has failed, or has been silent for 150 s while others answer | exposed | yes, as the statement is struck out |

Sending on a mere lapse was rejected on paper. A fall cuts every device behind it off from its gateways, and each would copy its whole history, up to 256 MiB,
while the accident's stamps wait, and fill the room that its neighbours need for the next 96 hours. For the same reason a lapse is not passed on to holders.

Striking out replaced a list of doubted archives that each user had to remember to apply. Being wrong costs one batch, as any answer lists all that the archive has.

## Wrong guesses

- Adding one to the edition. Both sides of a cut then came to the same sum, and each vouched for the other. It now changes by chance.
- Dating a round by its arrival. Relays hold a far gateway's round back until nearer ones are lost, so a dead gateway's round came 11 s after its death.
  The seeded test of drawn losses found that. Rounds are dated by their numbers; a device with a wrong date only asks more often.
- Letting a silent archive run out its 96 s. A failed archive behind a fall was then reported later than before. Silence to an answered inventory now ends the word at once.
- Letting a gateway's own round renew its word whatever the edition. Reviews are rationed, so one that restarted five times and then had an empty archive still vouched,
  and a late holder erased the last copy. A new edition now ages the word until the archive says it again.
- Dating saved words from the start. A restart then made a stamp clear again whose archives were known to be gone. They have lapsed instead. So that each change of a battery
  does not make the mine unhealthy, the first report to a gateway after a silence still takes the old words; `status` and `get` do not.
- Striking out a silent archive as soon as its word had lapsed. Where five gateways of six were destroyed, the history took the air of the stamps that no archive had yet:
  74% of those were archived in 120 s, against 97% before. With 150 s of grace all are. The history is reported as exposed meanwhile.
- Asking about lapsed words on crowded air. It is crowding that loses the rounds.
- Striking out an archive owes a whole history afar, and a new stamp waited minutes behind it. The last two minutes' entries go first.
- Passing a collector's word on only during its visit left a holder that missed it full for good. `collect --free` now signs each such notice again, if its archive still has that very chain.

An independent tester (a model) found the restarts, the saved words, the waiting stamp and the full holder on real daemons.

## Mended with it

| fault | rule | test |
| --- | --- | --- |
| Copies were erased on an old word (R802) | Each erase has a deadline, a minute from the question or the collector's last request. A collector's word is passed on only during its visit, or beside a gateway's of the last 16 s | `OldWord.*`, `LateHolder.*` |
| Holders sent far copies for ever that nobody would take, as they had not signed for them | Sender and holder use one test, `may_hand_on`. What fails it is no longer this device's to answer for | `holders_resend_refused_copies.py` |
| Passing vehicles made a calm mine report exposure | Holders ask the archives after 36 s of a vehicle's silence, and their word ends the duty | `passing_vehicles_raise_false_exposure.py` |
| A busy device lost its copies after 42 to 76 hours of a cut | The limit at which archived copies are erased is apart from the one at which copies are refused. Alarms have the last 32nd | `a_long_cut_fills_the_loan.py`, `Space.AHolderThatIsFullStillTakesAnAlarm` |
| One copy just after a heal (R428) | A client in a hurry has the device hail its neighbours, and wait 16 hops. Where that is over a beacon period, it listens for the beacons as any other does | `NearDebt.AStampJustAfterACutHeals*` |

Offering the entry itself to the last holders would do for a hail, but the radio has forgotten them by then. A client that asks one stamp after another of a daemon with fewer than two neighbours
falls from 400 or more a second to 25. Among sleepers, a client that asks one stamp
after another of a device with fewer than two neighbours now gets about one a second. Requests that are made together still share an entry.

## Still open

- **Index rows still grow on fixed devices.** A vehicle now forgets who holds what two archives have, and its holders drop their duty. But an issuer needs to know which neighbour has each entry,
  to make lost copies again, and each change of holder adds a range. Writing the row more seldom would lose more of it in a power cut. The cure is to page the row, which changes a format.
- **Far holders are asked as often as before,** so on a battery `status` can count one that has lost its disk for two to 15 minutes. `get` needs a fresh proof.
- **A saved trial of the sweep** (seed 9100566) had two stamps late by 2 s behind lossy links. It has none since relays stopped refusing records, with or without believing a refusal.
  On five other seeds that mine had none before either, so the cause was not isolated. Its allowance is gone.
