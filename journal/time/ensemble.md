# Steering the rate

Votes set the mine's rate in open loop, each capped at 1.8 ppm from the median, so a day of lying moved it by 0.71 ppm.

## Problem

Mesh time must follow the mean of 4,000 oscillators, and hardly feel the four that it is measured by. Those four wander by up to 5 ppb each second, and
a certificate fixes their lines up to 42 s ahead.

## First try: feedback

Each vote carried its region's mean input against the present rate, and each certificate turned by 0.7 of the mean, less the last turn. The rate swung by ±0.2 ppm in
`reference.toml`, and `no-master.toml` measured -0.29 ppm after warming 40 devices, against a limit of 0.15. The delays add up to about 80 s: the
regional average, the 30 s between a vote and its use, the lead and half a span. A turn also reached the regional means 14 s late, so subtracting it was only roughly right.

## Second: open loop

Inputs are now stated with the group's turns added back, so they measure the unsteered datum, and steering does not disturb them. The sum of turns is set to the
mean of the votes, outright. The stale part is made up from the regional mean around the datum, which is fresh, and is carried on for as long again.

## Combining votes

Trimming the nine possible liars from each end leaves nearly the median, and the median of a half-warmed mine is either 0 or the whole warming. So the ends are pulled in, not
dropped, and no vote counts for more than 3 ppm from the median.

## The first rate

A newcomer's input is zero, so the mine kept whatever rate its first founder saw: up to 37 ppm from the oscillators' mean. Votes in the first polls now carry the plain mean of each voter's
neighbourhood. Six seeds of `one-tunnel.toml` then started between -7 and +12 ppm of true. Predictions also fade over 30 days, which in the end ties the rate to the plain mean.

## The clock

Giving the neighbours' mean nine tenths of the weight took the spread from 8 µs to 6. It also caused every large excursion, each time through a link whose middle was far off:

| case | spread before | cause | after |
| --- | --- | --- | --- |
| vehicles, as processes | 1,175 µs | "wide" was judged against the lower quartile of the links, and a vehicle often has only two good ones | see [performance.md](../../docs/performance.md) |
| 0.5 frames a second | 117 to 136 µs | the same | 14 to 54 µs |

Links are now compared with the second-narrowest that the device has had lately. A related wrong guess was to give a wide interval less weight. Its error is not noise: it has lost one edge, so its middle is off the
same way each time, and the filter converges on that. A guess is now corrected only by as much as it lies outside what the extra width can explain.

## Splits

Both long splits of the full mine kept every promise, and both showed a fault in the rate that the small ones had hidden.

- `six-hours-calm.toml`: the halves ran 0.72 ppm apart from the cut on, one up and one down, which is 15 ms in six hours against a limit of 4. Each prediction was a
  device's *first* measure, taken from a young filter whose error is shared along a branch. The mine's mean input was zero, but each half's was not. A young prediction is now a running mean, and the halves ended 0.13 ms apart.
- `six-hours.toml`: the east half jumped by 43 ppm and ended 82 ms away, not 40. A successor lost one vote, so its abandoned parent outranked it for a moment. Devices went back, began their surveys again,
  and founded the next successor on rates that they had not yet learnt. A device that has only just joined a group now founds on the rate that it last measured.

## Liars that push for ever

Predictions that fade let a steady push become the new normal, so nine lying voters could steer the rate without limit. Now a prediction is fixed after its first minute, and no vote counts for more than 1.8 ppm from the
median. The push is then an offset and not a ramp: a simulated day of `drag` moved the rate by 0.71 ppm.

## A shock that hid in the noise

On the field radio the clocks were 209 µs apart at p99, for over two minutes after a 5 ppm shock, though every interval was right. The filter took a miss of four sigmas for a shock. But 5 ppm is 3 µs a round, the noise is 10, and the
filter learnt the growing misses as more noise. It now keeps the mean of its misses with their sign, and doubts its rate when that passes 1.2 sigmas. On one tunnel with eight vehicles the spread fell from 209 to 39 µs on the
field radio, and from 63 to 9 on the default one, where a vehicle's wander had done the same.

## The first rate on wide links (open)

Where a link is a millisecond wide, the first polls are answered on rates that are 100 ppm in doubt, and six seeds of `wide-links.toml` started between 48 and 156 ppm from the oscillators' mean. Past about 100 ppm the
slowest crystals that the rating allows cannot follow, and their intervals stretch by 13 to 30 µs a second without end. Having voters measure for up to 25 s, and holding heirs back until then, brought eight seeds within 46 ppm.
But the start took 49 to 84 s, not 38, and the lease then came before the datum was in the middle, which cost up to 85% of the half-width. It was not kept. The rate should be mended by steering after the lease, not before it.
