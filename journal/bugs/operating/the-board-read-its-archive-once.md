# The board read its archive only at the start

Found by an independent tester of the control room (a model).

## How it showed

An alarm that `collect` added was on no page. Nor was one from just before a crash, if the archive's disk was mounted late.

## Cause

`AlarmRecall` searched once.

## Fix

It follows the archive's cursor, and searches again if the archive is another.

## Test

`fleet/collected_alarm_is_on_no_page.py`, `fleet/alarm_is_not_recalled_from_a_late_archive.py`.

## Cost

A thread opens the archive every 5 s, and reads each new entry of stamps once more.
