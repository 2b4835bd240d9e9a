# V80: A step just before a blackout is in no doubt

Found by a tester of the inquiry's fixes (a model).

## How it showed

A counter stepped 5 ms back, its device stamped twice, and the power failed 0.05 to 2 s later. Both stamps had a proven UTC that was 5 ms out.

## Cause

Nobody had flagged it yet. The holders work out the time of a reading from their links, which had not met the step, so their receipts agree with the stamp.

## Fix

Open. Nothing that survives differs from a sound stamp whose copies took 5 ms longer. To warn of it, every stamp of the last seconds before a power cut would need a caution, and those are an accident's.
A step forward does show, as a receipt from before the stamp's time.

A second look found no more. The bend of a counter against its neighbours', which mends V38, needs a trail after the step, and there is none. Nor can a caution be kept to the last seconds:
a power cut takes up to two minutes of trails with it, so the archive does not say when it came. The receipts' bound, `witnessed_within_ns`, is all that holds of such a stamp.

The caution was then built, for each stamp that is later than every neighbour's trail of its issuer. It caught the case. It also put 85 of 538 sound stamps in doubt in a tunnel with one plain blackout,
and 3 more in `examples/accident.toml`. It was undone. A cure needs a device to hand over a fresh reading of its counter with each copy, which is a change to the radio protocol.

If no trail of the device or its neighbours covers its span, a note allows only for one step, as wide as the links in the last trail.
I looked for a time that such a note makes false, and found none in about 500 seeded tunnels with a small step in the last two minutes before a blackout; the last 210 also checked the faulty device's stamps from just after the step.
Where the links had been wide for under 50 s, the step mostly left no note. Where for longer, a saved trail showed their width, as a device that stamps saves its trails every minute. So the known issue no longer claims that.

## Test

`tests/bugs/inquiry/step_just_before_a_blackout.py`

## What was done in the end

The issuer's own answer cannot be saved, but `verify` also showed the neighbours' bounds on the *reading* under "Even if it was not", and those missed by 4.9 ms.
They now run on to when the neighbours had the record, in both verifiers and in the timeline. That widens them from about 0.1 ms to the time that a copy takes, which is all that a neighbour sees.
