# S45: A member's line cannot keep up

Found by the sweep of mines as they are installed, seed 2238.

## How it showed

Seven devices with four neighbours each. The group interval grew by 8 µs a second, for good.

## Cause

A line may gain 475 ppm on true time, less its counter's rating. At 200 ppm that leaves 275, and one member's crystal was 297 ppm from mesh time. A datum of three cannot leave its line out.

## Fix

Open. No interval is wrong.

| cure | why not |
| --- | --- |
| Prefer members that can keep up | Built, and undone. It changed nothing on this seed, and no outcome among 240 others |
| Turn the group to a rate that every member can follow | A liar could then turn the mine by 100 ppm, by the counter that it shows |
| Let a line use its proven headroom, as [a clock does](bug-s19-sound-clock-falls-behind.md) | Receivers and both verifiers check the slope against the rating, and cannot check the headroom |

## Test

`Timekeeper.DISABLED_ADatumOfThreeStaysTightOnCrystalsAtBothEndsOfTheWidestRating`
