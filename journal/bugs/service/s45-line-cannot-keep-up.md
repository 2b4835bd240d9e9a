# S45: A member's line cannot keep up

Found by the sweep of mines as they are installed, seed 2238.

## How it showed

Seven devices with four neighbours each. The group interval grew by 8 µs a second, for good.

## Cause

A line may gain 475 ppm on true time, less its counter's rating. At 200 ppm that leaves 275, and one member's crystal was 297 ppm from mesh time. A datum of three cannot leave its line out.

## Fix

A line uses its proven headroom, as [a clock does](s19-sound-clock-falls-behind.md): a counter that gains on two members is that far above its slowest. The proof allows for two more shocks and two minutes of wander, as a line's notice reaches that far.
It is made afresh for each piece. A member whose notices bind it to a slope that it cannot prove just then states nothing until it can.

That had been turned down, as receivers cannot check the headroom. But no bound rests on their check: a group interval holds the sound lines, whatever a liar's slope. They allow twice the rating and 25 ppm, which changes nothing at ratings up to 150 ppm.

| cure | why not |
| --- | --- |
| Prefer members that can keep up | Built, and undone. It changed nothing on this seed, and no outcome among 240 others |
| Turn the group to a rate that every member can follow | A liar could then turn the mine by 100 ppm, by the counter that it shows |

On crystals at +150, -150 and -150 ppm, the half-width after 200 s goes from 2,370 µs to 5 µs. A first group has no proof yet, so it is up to 0.7 ms wide for its first minute or so.

## Cost

Verifiers of 0.3 refuse a record that rests on such a line.

## Test

`Timekeeper.ADatumOfThreeStaysTightOnCrystalsAtBothEndsOfTheWidestRating`. `Headroom.NoLiarLetsASoundMembersLineLeaveTheRateOfMeshTime` holds such lines against true time, and the tests of footings draw them, for liars too.
