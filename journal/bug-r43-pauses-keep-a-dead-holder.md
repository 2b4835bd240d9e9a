# R43: Pauses keep a dead holder

Found by an independent tester of the core (a model).

## How it showed

The issuer was paused for 3 s every five minutes. After 13 minutes its stamp still had two copies beside two idle neighbours. With no pauses the third
was made at 650 s.

## Cause

A holder's silence is capped by how long the device has listened without a break, and that goes back to zero at any gap of 2.3 s.

## Fix

Open: no fix has been tried. The time spent listening should be added up.

## Test

`tests/bugs/records/pauses_keep_a_dead_holder.py`
