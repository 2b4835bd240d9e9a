# An alarm of two days ago rang as new

Found by an independent tester of the clients (a model).

## How it showed

A gateway started with no time after two days without power, and alerted on an alarm from before.

## Cause

With no time it must show whatever it gets, and nothing took an alarm down once it proved old. One that it had rightly left out was not remembered.

## Fix

An alarm goes as soon as it proves to have taken over a day, and is remembered as gone either way.

## Test

`fleet/restart_rings_alarms_of_days_ago.py`.

## Cost

None. An old alarm that is new to a gateway still rings until that has a time.
