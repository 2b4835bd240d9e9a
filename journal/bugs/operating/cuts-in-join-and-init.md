# A power cut undoes `join`, or jams `roster init`

Found by an independent tester of power cuts (a model).

## How it showed

After a cut the joined unit's service was disabled. After one in `init` there was no mine, but a second run said that there was.

## Cause

`systemctl enable` syncs nothing. `init` saved its keys before its roster.

## Fix

`join` syncs. `init` first saves the draft under another name, and a second run removes only the keys that it names. Taking up any key that lay there could have reused that of a real mine.

## Test

`power/joined_device_stays_off_after_a_cut.py`; `power/cut_init_cannot_be_run_again.py`
