# S464: A cut-off pair loses its group

Found by an independent tester of timekeeping (a model).

## How it showed

After one of two cut-off devices restarted, they shared a group for as little as 7 s of the next 150.

## Cause

The guess was a lost invitation. A trace showed that both had joined. The survivor's only link had restarted, so nothing could check its counter, and 58 s later it dropped its bounds and left the group.
Its beacons still gave its counter, which is a ruler. So its partner took the pair for live until the line ran out, and refused to found another.

## Fix

The member of a pair whose partner no longer follows it is an orphan.

## Test

`time/cut_off_pair_loses_its_group.py`, `Restart.APairSharesAGroupAgain*`
