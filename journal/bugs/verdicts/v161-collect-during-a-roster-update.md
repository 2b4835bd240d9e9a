# V161: `collect` calls a sound stamp forged during a roster update

Found by an independent tester of the operator's tools (a model), on real daemons.

## How it showed

A roster update was installed while `collect` read a gateway's archive or a running device. A stamp that was signed under it was set aside as damaged or forged, and the audit said NOT SOUND.
A second `collect` took it, but a `spoilt copy` caution stayed for good.

## Cause

`collect` took each source's roster once, before it read any. `seal` and `export` also went on by the roster that they had opened, where `audit` and `timeline` stop.

## Fix

Before anything is refused for its signature or its issuer, the source's roster is read again. If that has changed, the reading stops, and frees nothing. `collect` then takes the new roster and reads that source again.
`seal`, and the cutting of an excerpt, now say "try again" as `audit` does.

That first went by the roster in the source's folder. An independent tester of the fixes (a model) showed that a daemon signs under an update up to 2 s before it saves it, or 30 s after a full disk. So a running device is now asked for its roster.
A disk that lost its power in that time, or a daemon of an earlier release, cannot tell. So an entry that names a later roster than the archive's is never set aside: its source is not read in full, and `collect` asks for `--roster`.

## Test

`tests/bugs/inquiry/roster_is_updated_during_a_reading.py`, and `collect_before_the_roster_is_saved.py` beside it.

## Cost

One reading of a roster for each forged entry or receipt.
