# Trusting the issuer less

A receipt states its holder's own bounds and the reading's age, which limits how far an issuer can move a stamp.

## Problem

A record's evidence held neighbours' signed claims, and we took that to mean that the neighbours stood behind its time. They did not. The links and the
baselines that carry a claim to the stamp's counter reading are the issuer's own numbers. One forged baseline gave a record 10 s early at +-33 ns, and another a true time in
2020. Both verified. They are in `tests/records/forged/`.

Beacons then lost their signatures to fit one small frame, so new evidence has nobody's signature but the issuer's. The only signature that a neighbour still makes about a stamp is its receipt.

## What a receipt should say

It has 116 bytes less a signature and a header, so about 40, for an entry of up to 64 stamps. These were weighed, and only the last was built.

| option | against it |
| --- | --- |
| only when the holder had the entry, as before | it bounds the stamp on one side, to the tens of milliseconds that a copy takes, and says nothing in a split or of true time |
| "I agree with every stamp": one bit | a stranger learns no bound, and a holder that says no cannot show by how much |
| how far to widen the issuer's own intervals | one honest stamp in the entry hides a moved one: the bound only gets wide, and never contradicts |
| bounds for each stamp | about 12 bytes a stamp |
| bounds at the first and last reading, with the rate limit between | 125 us is lost across an entry of a quarter of a second |
| **bounds at the first reading and a rate, widened until they hold the holder's own bounds at every stamp** | an entry that spans minutes gets a wide bound |

The holder works out its bounds at each reading and then covers them, so the rate needs no proof: a wrong one only widens. Whole microseconds, each counted from the last, bring the three scales to about 27 bytes.

## What cannot be prevented

The issuer chooses the counter reading, and `stamp --at` must allow one that is two minutes old. We looked for a way to pin it: a commitment to pending captures in each beacon would do, but costs bytes in every
frame for ever, and a capture needs no daemon at all today. So the receipt states how old the reading was when the entry arrived, and `verify` prints the limit and cautions above 5 s. The age is by the holder's
counter, so it stays tight when the mine-wide interval is seconds wide.

The first version of that figure ran from the *start* of the stated interval, and took the tightest scale. That blamed an honest wide interval, and let a liar hide on the widest scale. It now runs from the end, on the worst scale.

The first rule for vouching asked for any one scale. An issuer in a mine with no anchor could then invent a true time, and have "neighbours vouch for it" on the strength of mesh time. It now takes every scale that the stamp states.

We first showed no bound that only one holder had signed. But with three devices buried 5 s after a blast, a tenth of its stamps were left with one receipt, and if the issuer is the neighbourhood's
one liar then that holder is sound. It is now shown, as one neighbour's word.

The two verifiers "agreed" on 10,740 mutants of new records because the test had cut two fields off each, and both refused them all. The test now counts accepted mutants for each version.

## Old records

Dropping the baselines and carrying each signed claim by the ratings alone exposes both forgeries, with all three witnesses. On 6,287 records from the first release it contradicted none. An issuer that moves its links too is not
caught, which is why an old record says that it is the issuer's word.

A key that came in after a record's date gives a caution and not a refusal. The date of a key is the authority's own clock, which nothing checks, and a wrong laptop should not void every record that follows.

## Tracing through a fall

With four devices in a row buried, 110 of 210 blast stamps traced (`tests/records/mine.toml`, the first release's run, without the disks of devices 128 to 131). Our first guess was that the buried devices' trails had to be copied to
neighbours, at a cost in air and flash. But every link is logged at both ends. Rebuilding a missing device from its neighbours' trails traces all 210, from the same disks, and it replaced the special case for a lost issuer. The far side of a fall cannot
be found by following links, so a round is now loaded by its number.

A trail kept two timestamps for each edge of each link. The bounds that they give are all that `trace` uses, so a trail now keeps those, each written from the trail before it: under 70 bytes with eight neighbours.
