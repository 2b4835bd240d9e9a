# O540: A lying gateway showed the dead as well

Found by a model that read the manual for unlisted bugs.

## How it showed

A device died, and a faulty gateway said by cable that it now reported there. Three minutes later it still read as well on a sound gateway.

## Cause

A report is proven only to the gateway that takes it.

## Fix

In part. A gateway's word is set aside if no neighbour still names the device, and more than may lie have told other gateways that they have lost it.

A liar that also speaks for a neighbour is still believed, as that is just how a fall between two gateways looks. Two ways to close this were weighed, and not built. Asking devices at random is too slow: at eight a round, a page needs eleven hours for 8,000. Reports that every gateway can check need a signature or a hash chain in each, which costs air and firmware.

## Test

`guards/lying_gateway_shows_the_dead_as_well.py` and `MineViewTest.AnotherGatewaysWordYieldsOnlyToAllTheNeighbours`. Open: `guards/lying_gateway_says_that_it_hears_the_dead.py`.

## Cost

A fixed device that is carried off while it runs can read as silent until its new neighbours name it.
