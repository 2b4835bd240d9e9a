# S19: A sound clock cannot keep up

Found by an independent tester of timekeeping (a model).

## How it showed

At the default rating of 200 ppm, a crystal at +170 among four near -180 widened by 20 µs a second without end.

## Cause

The clock could differ from its counter by only 298 ppm, as the counter might be 200 from true either way.

## Fix

A counter that is proven to gain on two members is that far above its slowest, and may slew that much further down, and the other way round. The widest half-width goes from 7.6 ms to 21 µs. Ratings up to 152 ppm are unchanged, and no roster is. An undertaking may have any rate that mesh time can, so such a device votes. It still cannot draw a line, and is replaced as a member.

## Test

`tests/bugs/time/outlying_crystal_keeps_up.toml`
