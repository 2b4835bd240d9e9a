# V160: An old bundle's false gap verifies

Found by a reviewer of the inquiry (a model), on bundles that versions 0.2 and 0.3 wrote.

## How it showed

A counter jumped by 5 s between two stamps. The old bundle gave their gap as 294.15 to 294.18 s, by that counter, and it was 289.15 s. `meshtime timeline` of its excerpt said "cannot tell".
The second verifier said `VERIFIED`, with no caution. Where an old note narrowed a row, it printed a caution, but its last line was a plain `VERIFIED` too.

## Cause

It holds a bundle to the rules of the release that wrote it, as the bundle's timeline cannot be changed. The fix of V14 changed one of those rules, and nothing said so.

## Fix

It works an old timeline out again with no counter used beyond 54 s. If that differs, or an old note narrows a row, the verdict is `VERIFIED, WITH A CAUTION`, and exits 0 as `meshtime verify` does.
Other old bundles, such as the two stored samples, are `VERIFIED` as before.

The same rule had also made it fault 5 of 95 seeded bundles of version 0.2, for calling a row first that only such a counter put second. It now holds only a proven order against one.

In 189 seeded tunnels of version 0.3 with random faults, the two verifiers differed in nothing else. In three of them, both left a stamp with no time out of doubt that the whole archive doubts.
An old excerpt lacks the trails that show that, so the second verifier now lists it as not checked.

## Test

`tests/bugs/inquiry/old_bundle_crosses_a_jump.py`, and the verdict in `old_excerpt_crosses_a_step.py`.

## Cost

An old bundle's timeline is worked out twice.
