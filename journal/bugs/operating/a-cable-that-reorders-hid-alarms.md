# A cable that reorders hid alarms from gateways

Found by a tester that had not written the code (a model).

## How it showed

Every second datagram took 5 ms longer. 90 s after eight alarms were delivered, two gateways of four showed two to five of them.

## Cause

A gateway kept one unfinished proof for each sender, and a piece of another alarm emptied it. Each repeat came in the same order.

## Fix

It keeps up to 1,024 pieces for each sender, across repeats. One proof posts every alarm of its entry.

## Test

`AlarmBoardTest.AllArriveAtOnceInWhateverOrderTheCableBringsTheirPieces` and `OneProofBringsAllTheAlarmsOfItsEntry`.

## Cost

Up to 1 MB of memory for each other gateway. A proof is still sent once for each alarm, as 0.7 needs that.
