# A vehicle was called dead for driving on

Found by a model, in reading why a run of 8,000 devices had shown three silent when two were dead.

## How it showed

A vehicle whose reports were late, or went to a gateway that was out of touch, read as `dead, as its neighbours still report and have lost it`. That run's views were not at hand, so it is not proven that its third device was such a one.

## Cause

Every fixed device loses the vehicles that pass it. That counted as evidence, and outweighed what excuses any other device.

## Fix

While a gateway is out of touch or others' reports are late, nobody's having lost a vehicle counts against it.

## Test

`MineViewTest.AVehicleIsNotDeadForHavingDrivenOnWhileReportsGoAstray`.

## Cost

A vehicle that dies alone at such a time is `unknown`, not silent. It gets no GO, and the mine is not healthy.
