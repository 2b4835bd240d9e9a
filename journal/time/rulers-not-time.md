# Surveying raw counters, not the datum's time

Devices survey the four members' raw counters and take the median last, as only a raw counter has known ratings.

## Problem

Our first design surveyed one quantity: the median of the datum members' lines. To carry a bound on it for even a
second, a device needs a bound on its *rate*, and it can only get one from two of its own bounds some time apart. That
needs a limit on how the median can bend. The median changes slope whenever two lines cross, and at each new certificate.

## Options

These were weighed on paper. Only the last was built.

| option | cost |
| --- | --- |
| Allow for the median switching lines | Members' slopes can part by wander and two or three shocks within a certificate's life: about 8 ppm more doubt. Over the 1.5 to 2 s of age that every answer has, that is 12 to 16 µs |
| Treat the datum as "at least three of the lines" | Not closed under chaining. Three lines lie inside the bounds now, and three inside the older bounds, but only two need be the same lines, so the extrapolated interval is weaker than the one it came from |
| Members steer to each other, and any of them is the ruler | A lying member then has a say in the ruler's curvature |
| Locate agreed pulses on each counter | Needs no rate for the survey, but the answer still needs one, with the same problem |
| **Survey each member's raw counter, and take the median last** | About 30 more bytes in a beacon, and four times the arithmetic |

A raw counter has exactly the roster's ratings, so there is nothing to allow for.

## What else it bought

- A renewal changes only the lines, so the survey runs on undisturbed, and its rate history survives.
- Members check that a renewal continues the time line exactly, from the two certificates alone.
- A member's neighbours can take its word on its own counter. If it lies, that one ruler is worthless and is trimmed.
- True time is one more ruler, with the same code.
- A sound device cannot miss on two rulers, which gives a rule for flagging that never blames a sound one.

## Four members, not five

One fault needs only four: the range from the second-lowest to the second-highest holds the median of any three. It is
narrower than with five, endorsement needs three, and a beacon is 11 bytes shorter. A second loss ends the group in either case.

## Wrong guess

Bounds on a ruler that had lied were expected to age away. They do not: two poisoned neighbours downstream hold each other
up for ever, and the device between them and the fresh claims sees edges that cross. Each claim therefore carries the
*origin* of its news, and claims more than 3 s behind the newest are left out.
