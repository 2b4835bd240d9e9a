# Trains, and queued answers

Up to twelve pieces share one answer, which raised a tunnel from 7.6 witnessed stamps a second to 9.1.

## The problem

A saturated gateway received for 12% of its time. Each piece waited for its own answer, 15% of answers are lost, and a relay spent most of its time finding a neighbour and losing it again.

## The design

A call is answered with how long the receiver stays. Up to twelve timed pieces follow with one answer, which maps the pieces held, so only lost ones go again. A piece takes 5.0 ms in place of 6.6.
A train stops short of any beacon, and for a higher class at its sender. Messages grew from 12 frames to 24.

## What each part gained

One seed each, in the simulator. The tunnel is `gateway-tunnel.toml`, cut to 240 s, at 24 stamps a second. The log was a draft with no slow mode.

| trains of | pieces of records delivered | witnessed a second |
| --- | --- | --- |
| 1 | 62,000 | 7.6 |
| 6 | 74,500 | 8.4 |
| 12 | 77,800 | 9.1 |

| change | without | with |
| --- | --- | --- |
| queued answers, among fifty sleepers on one channel: median wait; synchronized | 5.2 s; 58% | 1.4 s; 100% |
| waiting a frame longer for such an answer: pieces of records | 3,700 | 4,900 |
| no second try after a call that is not answered: frames; a stamp's hop | 364,000; 178 ms | 337,000; 159 ms |
| asking before a long frame, on mains and one channel: wait at p99 | 223 ms | 201 ms |

## Where the rest goes

Only a quarter to a third of calls are answered under load. We guessed that receivers were asleep. Of the stamps' first calls that met silence, hardly any were:

| the receiver was | share |
| --- | --- |
| listening, so the call collided, faded or was lost | 35% |
| calling or sending | 28% |
| with another sender | 19% |
| answering, and the answer was lost | 11% |
| at a beacon | 8% |

So retries make their own devices deaf. The tunnel moves about 350 pieces of records a second, summed over hops, whatever the back-off. The whole scenario, on a fresh seed, has 14.4 witnessed stamps a second, and 14.3 at twice the load, where 24 are wanted.
The rest must come from fewer bytes and fewer messages for each stamp.

Ignoring stamps in hand, at both ends, gained under a tenth, and took the median wait from 480 ms to 630.

## Liars

A receiver could take back its answers and have one message sent for ever, so the sender gives up after eight such. `drain`, variant 12, sends trains that never end, lies in its answers, and tells all to keep quiet.
On 16 devices it broke no promise and left intervals as they were. It doubled the worst current, and on one channel took the wait at p99 from 0.7 s to 3.2.

A flood of records still drains a sleeper (C13). A tunnel's own load needs more than a fifth of a relay's time, so a smaller ration would cap it. Refunding what a gateway answers was considered and not built, as a liar can send valid records.
