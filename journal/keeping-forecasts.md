# Keeping a forecast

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
