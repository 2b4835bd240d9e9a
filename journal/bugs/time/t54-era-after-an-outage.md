# T54: A new era after a long outage turns time back

Found by an independent tester of the core (a model).

## How it showed

Era 1 was dated an hour ahead. The network was out for 290 s, and era 2 was then signed on a right clock. Every device went back an hour.

## Cause

The last time given had left the clock's 150 s of history. That was taken for a clock that had never been set in era 1, so era 0's running time stood in for it, and the disk was ignored.

## Fix

Only a time that the clock really gives can replace the disk's ceiling. An earlier era's time is carried on only if the clock was never set.

## Test

`Restart.AnEraThatFollowsALongOutageIsNotFoundedOnTheTimeOfTheEraBeforeLast`
