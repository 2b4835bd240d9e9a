# Replaced voters make a second quorum

Found by an independent tester of the operator's tools (a model).

## How it showed

Three of four voters ran on behind a fall, and two were replaced. Both sides were tight in one era, and 4 ms apart.

## Cause

A seat passed to a new unit while the old one still voted in it.

## Fix

`admit --replaces` takes a census, and refuses if that voter and the silent ones are a quorum. So does `rotate` on a device that is not synchronized. Away from the mine, `admit` replaces no more voters of a seating than may be faulty.
A `rotate` to another unit's key away from the mine is not checked, as it looks like any rotation.

## Cost

A census for each voter that is replaced.

## Test

`fleet/replaced_voters_make_a_second_quorum.py`
