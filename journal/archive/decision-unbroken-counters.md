# Where a counter carries time

A counter carries time only along stretches in which neighbours are shown to have watched it.

Notes, `compare`, `trace`, `backdated` and `overlap` each trusted a device's counter over long spans, and each in its own way. Now `CounterBook` cuts each
start into unbroken stretches, and they all ask it. docs/inquiry.md has the rule.

It asks for evidence that the counter was watched, and not only for the lack of an accusation, since the two cases that nobody flags are a device that is
alone and one whose links are wide. The first shows as trails with no link. The second shows only in the device's own bounds, which grow by the step that
it cannot rule out.

I first meant to look for that growth in the bounds on true time. On a side that is cut off they grow by 2.7 ms within 10 s with no fault, and a member of
a datum does not widen its group's interval at all. The mine-wide interval in holdover grows at exactly its rate, so 1 ms beyond that is a clean sign. A
synchronized device must show it on every scale, or each hand-over would end a stretch.

I also first let a stamp with no time end a stretch once the start had had a time of any kind. That dropped two sound notes of the first release's sample,
where a device has a group of its own at reading 0. It now takes mesh time.

An excerpt has too few trails to work stretches out, so the manifest lists them, under the root. They are not findings, as a sound archive has them for
every start and its audit should not. Under a seal of version 1 there are none: such an excerpt uses the counter only within 54 s, and checks its notes
against accusations alone. Passing over every old seal would have cost its countersignature.

With no fault it costs nothing: `field-tunnel.toml` has the same 108 notes and 5,234 ordered rows as before, and `examples/accident.toml` the same 70 and
928. A step that is smaller than the width of good links is seen by nobody, and remains.

A tester of the change (a model) found two more ways across. A step during a pause of 25 s was flagged by nobody, as the links began anew; it shows as a
missing trail, and as times that no longer fit the counter, and either now ends a stretch. A device that started alone had its first stretch reach back past
trails with no link, which it no longer does. A step in the seconds before a start's first link still goes unseen: to rule it out, no stamp from before a
device has its time could be dated.

The same tester asked that a device that was alone still have its stamps bounded, by the hull of the landmarks on both sides. That holds for one step. It does
not for two of opposite sign, which the model allows, so those stamps stay undated.

Both of those have since changed: such stamps get an estimate, and a note allows for the width of its links. See [V38](../bugs/verdicts/v38-step-before-the-first-link.md).
