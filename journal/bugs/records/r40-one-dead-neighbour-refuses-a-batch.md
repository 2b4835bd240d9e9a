# R40: One dead neighbour refuses a batch

Found by an independent tester of the core (a model).

## How it showed

Two seconds after one holder of eight neighbours was killed, 1,976 of 3,000 events were refused as overload. With nobody killed all were issued in 0.4
s.

## Cause

The outbox has one budget of 6,144 bytes for the stamps to all neighbours. One entry for the dead one holds it until the courier gives up, after 2.75
s, and the next flight does the same. The issuer takes that for overload.

## Fix

A neighbour that has missed six answers, or refuses a high class, is held up. Its messages leave their room to others, up to 48 KB in a class. The low classes still push back. `HostileAir.MessagesForDeadNeighboursLeaveRoomForTheLiving` shows it at the radio.

## Test

`tests/bugs/radio/one_dead_neighbour_refuses_a_batch.py`
