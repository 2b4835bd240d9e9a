# A bundle's maker could leave out an event's first try

Found by an independent tester of the inquiry (a model), as what the fix of a bundle's retries left.

**How it showed.** A retry with no time of its own, which a note dated, stood for its event in a bundle of 0.5. The shot came after an alarm that it had preceded by 20 s, and both verifiers passed it.

**Cause.** A leaf's times take in the other tries of its event, so a span that needs one timed try needs all. But a note can bring a try into a span whose leaf the span does not need, and nothing under the root said that it had others.

| option | outcome |
| --- | --- |
| Give every such leaf all time | Every excerpt of that device would hold those tries, and all between them. Not built |
| Refuse an entry with no time whose leaf has one, unless another try is there | Works under roots of 0.5 too. But it misses an event whose tries all lack a time, and an older leaf of the same entry in an extended seal. Kept, for those roots |
| A statement in the device's account, with the ids of the tries | Chosen. Only events with an undated try need one. I had thought that it needed a new version of the manifest. It does not: where there is none, the check of the leaf still applies |

**Cost.** Every excerpt of a device shows the ids of those few events. An honest bundle whose first try is retired is now refused, which is right, as it would give the retry's time. A bundle of 0.5 gets a caution.

**Test.** `tests/bugs/inquiry/maker_leaves_out_a_first_try.py`.
