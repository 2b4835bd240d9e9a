# S4: A group cannot cross a crowd

Found by a reviewer of the code (a model).

## How it showed

With 16 neighbours each, two groups stayed side by side. Sixty devices on one channel had no time.

## Cause

Partners were chosen blindly, so at the front nobody had two in the better group.

## Fix

In part. A device that hears of a better group from one neighbour takes up to four more partners. Sixty on one channel still have no time, at 5.2 mA; nothing more has been tried for that.

## Test

`tests/bugs/radio/group_crosses_a_crowd.toml`. Open: `sixty_in_one_room.toml`
