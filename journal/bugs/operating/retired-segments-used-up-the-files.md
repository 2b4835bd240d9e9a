# Retired segments used up the open files

Found by reading, for the rule that open files stay bounded.

## How it showed

With 70 retired segments and a limit of 64 files, no command could open the archive.

## Cause

Each kept its list open, and they are never merged or removed.

## Fix

A store keeps that many open as fit a 64th of the limit. The rest open their lists for each reading. So do seals, for which the limit had only been raised to the hard one.

## Other ways

To open every retired list for each reading would cost an opening for each device and segment, at any limit. It was not built.

## Test

`tests/bugs/archive/retired_segments_use_up_the_open_files.py`, `tests/bugs/review/seals_use_up_the_open_files.py`.

## Cost

Questions are slower beyond that share, which is 8,192 retired segments under systemd's default limit.
