# O92: `recover` blames sound devices where gateways have no cable

Found by an independent tester of the operator's tools (a model). It came with a fix of V8.

## How it showed

With two gateways that worked alone, `recover` waited 150 s, named every device that reported to the other, and advised bringing them back in touch or waiting longer. Neither helped.

## Cause

A device reports only to its nearest gateway, and the refusal passed over the gateways that were out of touch.

## Fix

It names those gateways, and two cures: the cable, or reading the versions on the other gateway and excepting those devices. It still refuses, as such a device may hold an update.

## Test

`tests/bugs/host/recover_with_gateways_apart.py`

## Cost

In a mine whose gateways have no cable, the other gateways' devices must each be named.
