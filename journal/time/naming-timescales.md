# Eras and groups have names of 128 bits

Eras and groups are compared by names of 128 bits, which a record's roster and charter give with no new field.

## The problem

An era was known by its number. Two copies of an authority each began an era 1 during a cut, dated an hour apart. Both sides then said they were within 0.5 ms, and `surely_before` put a later answer before an earlier one.
Such a fork cannot be prevented while two copies of a key can sign, so the two times must be told apart.

Devices [knew a group by 128 bits](naming-a-group.md), but answers showed 63, in which a founder finds a collision with about 2^32 digests.

## The choice

An era's name is the start of the head of the roster version that began it. A group's name is one digest over that name and its charter. Claims, lines and votes already name their group, so they are bound to the era with no new field.

| question | options | chosen, and why |
| --- | --- | --- |
| Records | state both names, 24 bytes more in each stamp and a new version; or work them out | Work them out. A record binds its roster and holds its charter. Records from a fork of 0.4 need that anyway, so stating them would have been a second mechanism |
| A charter's parent | 64 bits in evidence, as before; or 128 | 128. With half, two children of colliding parents would have one charter in a record. It costs 8 bytes in each datum |
| The era in a beacon | its name, 16 bytes in each; once in an introduction; or a check of 32 bits | The check, which costs 4 bits in a usual beacon and nothing in era 0. It guards only opinions and marks. Only the authority makes eras, so nobody searches for a collision, and a short MAC is no longer |
| The era in a receipt | its name; or silence | A receipt must fit 40 bytes. A holder that cannot tell that the entry's era is its own signs no mesh time. That lasts while it lacks the entry's roster |
| The local protocol | refuse version 2; or answer in the version asked | Answer: it is one field for each connection, and programs that speak the documented bytes go on |
| The shared page | fit the names into its padding; write two pages; or a new version | The padding has 22 bytes, and 24 are needed. A reader that does not know a page already asks over the socket, so it is a new version |

`surely_before` also ordered two answers of one start by their counters. A counter that steps back is trusted again a minute later, and each answer was then before the other. It now goes only by intervals, so two answers of one device
that are closer than their width are no longer ordered.

## What was nearly missed

"The era just before" was the one with the previous number, and neighbours who saw that era's time carry on excuse a device from waiting for its ceiling. After a merge two eras have that number, and one may be an hour ahead.
So an era names the one that it follows, and a device from any other waits for its own ceiling.

The first test of a merge expected every device to have a time in five minutes. The side that was an hour ahead waits that hour, with only its group interval. Founding the merged era on the later time would end the wait,
but would leave the whole mine an hour ahead for good, so that is left to the merge's `--date`.

Health reports grew from 33 to 41 bytes where a relay holds them.

## Tests

`bug_two_eras_with_one_number`, `Order.NeverContradictsTheTruth`, `PassedMarks.NorAreThoseOfAnotherEraOfTheSameNumber`, `Testimony.SaysNothingOfMeshTimeInAnotherEraOfTheSameNumber`, `Grounds.TwoGroupsNeverShowAlike`.
