# A revocation has a date on each clock

A revocation was dated on three clocks, and a record held only against its own.

**Status:** Replaced by [covers](revocation-by-covers.md).

A revocation is compared with three clocks: true time (a record's or receipt's bounds), the mine's (a record with no such bounds), and the signing computer's (the sources of its seals).
An update had two dates, both meant as true time. Each fix of O64, O65, V39, V91 and V97 bent one of them towards another clock, and so broke a comparison with the clock that it had left.

**The rule: a time is held only against a date on its own scale.** Beside a running device, `revoke` notes all three, in update format 5. The two old dates are true time as well as it is known, and
are never moved back to the mine's clock.

| choice | why |
| --- | --- |
| A record whose mesh time is after the signing is in doubt in an archive, and not dropped | The date is one device's word, and one device may be faulty |
| `--effective` becomes a mesh time by its age, less 500 ppm | Mesh time cannot have run slower, so no earlier record is caught |
| With no anchor, it is the later of that and the same date read on the mine's clock | Nothing says which of the two clocks the operator read, or which is right. The age is counted from the date of signing, so a mine that leads by up to ten minutes is taken to be right (V130) |
| The signer's clock is the computer's own, even with `--date` | That is what dated its seals. A seal that is in time only by that clock protects its records, but is not said to have come first |
| The format is 5, not 4 | Earlier programs accept a 4 in an update, and would misread it. They refuse a 5 by name |
| Beside a daemon of an earlier release it writes format 3 | That daemon could not install the revocation |

## Options

| option | why not |
| --- | --- |
| Sign with the corrected time, and allow seals ten minutes | A thief's record that is sealed in those minutes would stand with no doubt |
| Take the later of the computer's time and the mine's, with no new format | It cures O65 and most of V91, but not V39 or V97, and a mine that is a day slow gives a thief a day |
| Carry the extra dates in an update that changes nothing | Old programs would read it, but it hides a meaning in a field that has another |

## What is left

With no running device, or in an update of an earlier release, nothing ties the mine's clock to the update. A sound record in a mine that leads, and a thief's in one that does not, are then the same bytes under the same
roster. No rule can accept one and refuse the other, so V39 and V91 stay open for those updates. Both verdicts say that the mine's clock may be the cause.

## Cost

28 bytes in such an update. Earlier releases cannot read a roster that has one.
