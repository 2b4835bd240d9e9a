# T3: A parted member that lies is never replaced

Found by a reviewer of timekeeping (a model).

## How it showed

A collapse parted a liar from its datum. With a second liar in the other neighbourhood it forged a lease, and both sides were tight and drifted apart.

## Cause

Only the parted member could ask to leave.

## Fix

A member ails once two of the others have not heard it for three silences. In a datum of three, the sound member asks to leave as soon as one other is out of reach, as the remaining one may be the second liar. That second rule has no test of its own.

## Test

`tests/bugs/time/parted_member_lies.toml`
