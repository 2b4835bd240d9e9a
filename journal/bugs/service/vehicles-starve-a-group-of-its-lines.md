# Vehicles starve a new group of its lines

Seen in `rockburst.toml`, and traced by an independent tester of the air (a model).

## How it showed

The mine never got its time back: ±245 ms, five minutes after the heal. No interval was wrong.

## Cause

Where vehicles gather, one always needs inviting. A beacon that invites leaves out the fixed neighbours that lack a line, and one vehicle that is behind makes a line go whole. Lines were void before they had crossed the road. The orphans beyond founded new groups, into which every vehicle had to be invited again.

## Fix

With over four vehicles in reach and small frames, a beacon is filled for the fixed neighbours first. Vehicles get those in which the fixed ones need nothing.

On seed 91501 the rockburst is one group 55 s after the heal, with 99% synchronized. That is not yet its goal. The p99 was 437 µs at 248 s after the heal and 295 µs at the end, where 200 are owed, and one answer in 200 had no time. This run had no other fix. Seed 60217 did worse, on `48d106e0`: 68 s after the heal it was in three groups, none synchronized, at ±110 ms. That run was stopped there.

Only adding the lacking neighbours to invitations failed: 61, 100 and 90% were synchronized, for 85, 98 and 99.

## Test

`air/new_group_crosses_a_busy_road.py` is still an expected failure. With this fix alone, five seeds had 93 to 100% synchronized, for 0 to 77. Beside later changes its two seeds have 73 and 100%, where it asks for a mean of 90.
