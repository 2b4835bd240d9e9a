# O192: Records turned slowly to a far gateway

Found in the simulator, while calls for alarms were being measured.

## How it showed

Five gateways of six were destroyed in a drive of 4 km. Only 94% and 88% of stamps reached an archive in 120 s, on two seeds.

## Cause

A device that turns from its nearest gateway first rests for 38 s, as cables fail together and the last to fail must not draw the whole mine. A destroyed gateway is given up only after as long, so its devices waited twice.

## Fix

In part. The rest is taken only if the nearest gateway has said that it takes no records. Both seeds then gave 100%, and the slowest hundredth took 104 s, not 122 and 127. A later build gave 99.5%, so the bug stays open. The case now fails outright under 96%.

Devices between two lost gateways were the slowest. They kept both until a relay turned a request back, or for 128 s. A gateway that has missed a round is now given up at any failure on calm air, if another's rounds still come. Seeds 1, 2, 3 and 5 went from 87.9, 95.7, 100 and 97.4% to 99.0, 100, 100 and 99.5%. The first two were used to find the cause.

Letting ordinary stamps take the way that an alarm's call finds was not tried, as anybody can make up a call.

## Test

`tests/bugs/records/records_turn_slowly_to_a_far_gateway.toml`.

## Cost

None was seen.
