# Narrowing stamps after a split

Notes tie both sides' stamps to the ends of a split, and order 98% of pairs within 10 s, from 75%.

## Problem

In `six-hours-small.toml` the cut-off side's mine-wide half-width reaches 13 s. Of a million pairs of stamps within 10 s of each other,
`compare` could order 74.6%: the rest were mostly across the split.

## Options

Each row is a million pairs from one simulation. No gap missed the true one in any.

| notes | any pair | within 10 s | within 1 s |
| --- | --- | --- | --- |
| none | 99.787% | 74.6% | 61.7% |
| tie the cut-off side's stamps to its synchronized answers at both ends | 99.990% | 88.6% | 63.7% |
| also tie the synchronized side's stamps to the same two moments (chosen) | 99.999% | 98.1% | 81.4% |

The first guess was that only stamps in holdover need notes. But a synchronized stamp is in mesh time, and all that is promised of mesh
time is a rate within 480 ppm of true, so a bound from three hours away is still 5.7 s wide each way. Going from counter to counter
through the two ends of the split costs only the two oscillators' 50 ppm each.

A note could have stated narrowed intervals, for a verifier to believe. It carries the issuer's own signed answers instead, so its
signer is trusted for one thing only: that no accusation puts the counter in doubt.

## What failed

The first `split` notes also narrowed synchronized stamps by a few microseconds where a trail lay near them. That was right, but it
replaced a bound that is recomputed from evidence with one that is the issuer's word. Notes now leave such bounds alone.

## Left

Certificates record the rate that mesh time really had, which is far steadier than 480 ppm. An archive has only those that some stamp
used, so they are not chained. The first minutes of a split now have [a clock of their own](hindsight-time.md).
