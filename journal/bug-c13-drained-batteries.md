# C13: A liar drains its neighbours' batteries

Found by a reviewer of the code (a model).

## How it showed

The `drain` liar cost its neighbours up to 5.3 times their current.

## Cause

A sleeper gives each neighbour up to a fifth of its time.

The firmware had limits that suit hosts, such as 16,384 waiting stamps, and stopped when its heap ran out.

## Fix

In part. Only records and rosters come in bulk, so everything else costs five times as much of the ration. The liar's flood of maps now costs 1.3 times the current, where it cost 2.6.

Limits that add up to a chip's memory would be a few items each. So the driver says what is spare, and a device that is short refuses new work. A flood of 20,000 stamps on the emulated chip peaks at 436 KB.

## What is left

A flood of records keeps the receiver on for a quarter of the time. A relay beside a gateway carries as much for honest neighbours, and a liar can sign real entries, so nothing tells the two apart.
A smaller ration would make records late, or leave stamps in doubt. We chose the battery as the lesser loss.

## Test

`tests/bugs/radio/liar_drains_a_battery.py`, `Mac.AFloodOfNewsCostsASleeperLittle` and `Device.WithLittleMemory*`. Open: `Mac.DISABLED_AFloodOfRecordsCostsASleeperLittle`
