# Keeping a forecast

A forecast is given only as far as its evidence keeps every earlier one, which mended all 82 mines that broke one.

## Problem

`wait` said "assured for at least 10 s", and 2 s later the bound was 20 ms. The forecast was the present evidence carried forward, which is right if no frame arrives. But frames do arrive, and new
evidence that is better now can be worse soon: a young group has no rates yet, and a new lease has a margin. Once the lab checked each forecast against what followed, 149 of 300 random mines broke one.

## Options

| option | mines that broke a forecast |
| --- | --- |
| Add an eighth and 5 µs | 149 of 300 |
| Keep the evidence of each forecast, and go back to it when the new would be wider | 44 of 200 |
| Also mix old and new, so that keeping a mine-wide forecast does not break a group's. Look a round further ahead | 18 of 200 |
| Also never steer the clock outside the proven interval | 9 of 200 |
| Also find the peak between two leases, and mend the doubt about a lone clock | 2 of 600 |

Comparing each round with all of the last minute's evidence would need no record of what was asked. It would cost a hundred evaluations a round on every device, for a question that few are ever asked. So only
evidence from which a forecast was given is kept.

## Wrong guesses

- *A width only grows.* After a lease ends it grows with the holdover cone, until the next lease's closing margin meets it, and then falls. The peak lay between the forecast's steps.
- *The last few were the clock lagging outside its interval.* Allowing for that changed none of them. They were the peak.
- *A flagged neighbour cannot put a device's own clock in doubt.* We made that change to stop a liar voiding forecasts, and it gave a wrong answer of 49 ms. A clock that jumps just as its other neighbours are cut off flags the one that is
  left. An old test caught it. The flag now counts only if another neighbour agreed with the clock afterwards.

A device whose only neighbour contradicts it cannot tell which of the two is wrong. It could keep its forecast by answering for another 54 s, as one that is alone does. We chose silence, and the manual says so.

## Starting again

"2 of 600" was luck. On 8,000 new mines, 82 broke a forecast, and one gave a wrong interval **because** of forecast keeping. A device's counter jumped back 293 ms while all its neighbours were off. When they
returned, the fresh evidence contradicted the old, so the interval was their hull, which broke a forecast, so the device went back to the old evidence. It then forecast from that, and kept it for minutes. The check for
a jumped counter looked only at what was kept.

The search over mixtures of old and new could not be argued to be right, only tried. It was replaced by a rule that can:

- A forecast is given only as far as its evidence also keeps every earlier one. Then the newest evidence that was forecast from keeps them all, and there is one fallback, not a search.
- Nothing is forecast from a fallback, so it cannot renew itself.
- The chain of evidence from round to round, the votes and the check for jumps never see a fallback. Only answers do.

| step | of those 82 mines, still too wide |
| --- | --- |
| the rule above | 24 |
| also look where a line ceases to be fresh | 18 |
| bound a span by a band, not by its two ends | 3 |
| also look where lines give out, and where a bearing grows stale | 0 |

The wrong guess was again that a width is greatest at one end of a span. The second-highest of four lines is not convex: it peaks where two of them cross.

The other third of the 82 were devices that fell silent. Each had a faulty neighbour and at most one sound one, which was paused, just back, or unheard for ten seconds on a rough radio. Keeping the forecast through that was
considered again, and refused again: a scrape of the metrics makes a forecast, so a device that had really jumped would usually go on giving wrong answers. The lab excuses silence only where no sound neighbour was left, so one that is merely unheard still counts against the device.
