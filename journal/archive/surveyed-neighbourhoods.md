# Nearness goes by surveyed links

Two receipts count together only if the signed survey puts their signers in one neighbourhood.

## The problem

The assumption is one liar in a neighbourhood, but any two receipts counted. So two liars anywhere refuted a true record, and three vouched for a false one (V5). An archive judged nearness by
trails, which are the devices' own word, so one record had two verdicts. And a lone accuser put all its neighbours' stamps in doubt, which matters more now that doubt exits 1.

## Pairs

Two signers count together only if the roster links them, or links both to a third. Each bound is the best that both of some pair allow: the second best of all is not enough, as
the best two may be liars from two neighbourhoods. `Corroboration.NoAllowedLiars...` tries every allowed placing in four shapes of twelve devices.

| choice | other option, and why not |
| --- | --- |
| The survey in the record's own roster | With the newest, the authority could change old verdicts, and moving a device would too. A lying issuer can name an old roster, but that only turns refuted into in doubt, or uses liars that once really were neighbours |
| A stranger's objection is dropped only if a surveyed neighbour vouches | Dropping it always would let a device that was moved lie with no doubt |
| An unsurveyed record exits 0, as the issuer's word | It is no worse than one with no receipts |
| `witnesses` stays a count, beside a new `issuers_word` | I first capped it at 1 without a pair. That changed every row of old timelines, and hid whether receipts had arrived |

In a simulated tunnel of 16 devices with 4 vehicles, pairs vouched for 540 of 548 stamps of fixed devices, and 146 of 151 of vehicles.

## The survey

"Both ends report it" was the plan, and is not enough: two liars both report a link across the mine. But no sound device is near both, so at each end the devices that hear it fall into
parts with no link between them. Such a link is left out.

| whose reports place a device | fails when |
| --- | --- |
| its mutual links | a liar hides its real links, and seems to hang off its partner |
| all that hear it | one liar claims to hear everybody, and no link is left |
| **its mutual links, and hearers that are linked to another hearer** | no two sound devices hear the key, as when it is stolen |

A single file of devices looks like a chain of such links, so the operator can vouch for those with `--checked`.

## A lone accuser

Either it or the accused is faulty. Doubt is true in both cases, but lets one liar spoil its whole neighbourhood. Always wanting two accusers would clear a stepped counter
whenever only one journal survived. The missing fact is in the trails: were the accused faulty, another neighbour that had a link to it for the next minute would have accused it too.
With such a *vigil* the stamp gets a caution, and otherwise stays in doubt. That also ends the doubt from a lost clearing (V81) wherever a third journal is there.

I feared that a small fault would be seen by one neighbour only. In ten simulated faults, with steps from 60 us to 58 ms and rates from 15 ppm, all eight neighbours accused each time,
and all 31 stamps with false times stayed in doubt.

The first version kept every run of every link, which grows with each passing vehicle. Vigils are now read in a second pass, only over devices that somebody accused.
