# Opponents that are heard

A liar changes each beacon before it is sealed, so that it is heard, and `hunt` searches for the worst.

## The problem

The first liars were written beside the first protocol, and passed. Seven more, written by reading that protocol for its weak points, broke it
at once: a wrong time, 86 false accusations, a mine in holdover for 95% of a run. The old `usurp` had never got one statement endorsed. So a
passing liar says little unless it is listened to, and aims at what the protocol really checks.

## Where a liar stands

| option | verdict |
| --- | --- |
| Between the device and its radio, sealing each changed beacon again | As before, and first tried. An echo's MAC covers the bytes that were really sent, so such a liar could open none of its neighbours' beacons. It would have lost its group, and passed every test as a deaf device |
| The same, but opening each incoming beacon and redoing its MAC | Not built: a second copy of the link layer's state, to be kept in step with the first |
| A hook that gets each beacon before it is sealed | Chosen. It costs the device one function that only the lab sets. Two faces become alternate beacons, each echoing half of the neighbours |

## Written, generated and searched

Each written liar has a few variants where the best way was not obvious. `clone` and `fuzz` have no plan. `hunt` searches over role, variant, size and seed.
Its score cannot be violations alone, as nearly all tries have none and there is nothing to climb. So it adds holdover, the logarithm of the width, drag and
how near two intervals came to missing.

To see that the liars can still do harm, the sweep has `--beyond`: with two side by side, 6 seeds of 24 broke a promise.

## What they found in the second protocol

No wrong answer. What they found was all loss of service.

- The search found the mine's own faults first. Of 17 lies on a 41-device anchored tunnel, 10 ended with a p99 of 7 to 30 ms, and several of
  those had lost their datum a hundred seconds before the lie began. A search over seeds rewards whatever goes wrong, so read the timeline before blaming the liar.
- On the default radio, every lie at one per neighbourhood left no holdover. On 116-byte frames one lying member gave 14 to 19%, and a device one hop
  from the datum got no lines for minutes. Liars must be tried on the radio that has no slack.
- The plain `mute` and `tight` did more harm than the aimed `refound`, `split` and `bend`: making a member useless forces a hand-over, and that was the weak point.

## A wrong guess

The first check of the rate blamed `twin` for 1.8 ppm. The mine had slewed through a hand-over in the 100 s that served as its baseline. The baseline is now
a median of five parts, and a change must show in two spans running.
