# A device that refused stamps got a GO

Found by an independent tester of the fleet's tools (a model).

## How it showed

In a swarm of stamps, 6 of 12 questions got a GO within a second of a refusal. The blast's own stamp was then refused.

## Cause

Health told only of refusals for the disk.

## Fix

A new flag says that the queue is full, or has refused a stamp in the last 10 s. Gateways of 0.5 ignore it.

## Test

`tests/bugs/fleet/go_while_stamps_are_refused.py`.

## Cost

One byte in such a device's reports.
