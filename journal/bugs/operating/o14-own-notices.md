# O14: Reflected multicast gives a false warning

Found by an independent tester of reported faults (a model).

## How it showed

On a bridge in hairpin mode, each device warned that frames from its own address do not arrive.

## Cause

It took its own notice for a neighbour's.

## Fix

A notice has a random name, and a device ignores its own. Notices are also counted by name, as two hosts with one address could pass for one whose frames are lost.

## Test

`tests/bugs/radio/own_notices_come_back.py`
