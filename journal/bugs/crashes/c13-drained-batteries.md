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
We tried smaller rations for records, on 114 sleepers that stamp 25 times a second, about ten of those on one device. Each row is of three seeds.

| a neighbour's share | stamps not issued, of 5,200 | the most that a device draws, mA |
| --- | --- | --- |
| a fifth (kept) | 0 | 3.9 to 4.7 |
| a tenth | 0 | the same: the runs are identical |
| a twenty-fifth, as for news | 106 to 200 | 3.5 to 3.9 |

So the ration that the open test asks for refuses a sound device's copies. A tenth would halve the flood, and cost nothing here. It was not kept, as we did not measure it where a backlog drains through one relay before a
fall, and there a slower relay loses records. We chose the battery as the lesser loss.

## Test

`tests/bugs/radio/liar_drains_a_battery.py`, `Mac.AFloodOfNewsCostsASleeperLittle` and `Device.WithLittleMemory*`. Open: `Mac.DISABLED_AFloodOfRecordsCostsASleeperLittle`
