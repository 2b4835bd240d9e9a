# A lifeline for alarms

An alarm calls for any gateway that works, and crosses 70 hops in at most 26 s where it took minutes.

## The problem

An alarm must cross 70 hops in 30 s, after the nearer gateways are lost. The journey takes 7 to 12 s, but the way was not known. Each device passes on only its two nearest gateways' adverts.
A dead gateway shows as a missed round, after 48 s, and the next one's advert then moves at a beacon a hop. We had measured 85 s. `scenarios/far-alarms.toml` loses eight gateways at once, and was far worse.

## Options

| option | against it |
| --- | --- |
| dark gateways pass alarms on | dead ones cannot, and two that stand together know only each other |
| always pass on a third advert, such as the portal's | half as many adverts again, for ever, and that gateway may be among the lost |
| keep each gateway that outranks all nearer ones, by a hash | five ways for 129 gateways, but a lone survivor of n is on the list one time in n |
| route by the survey | it is optional, knows of no fall, and does not say which gateway works |
| flood the alarm | a kilobyte on every link of a sealed district, for each try of each alarm |
| a call that makes all ways overdue, and gateways begin new rounds | a false call would cut short the reports, and let a liar displace sound ways |
| **a call of two bytes, answered by the present advert, whose way only alarms take** | chosen |

Only the last was built. A message for one neighbour takes about 25 ms among sleepers, where one for all takes half a second. So the call goes from hand to hand, through those that cover everybody two hops on, as the lists of neighbours show.
A relay beside a gateway asks that first, so a needless call stops at the nearest that work. One call serves every alarm along its way.

Nothing proves a call, so the design must be harmless when it is false. A device takes part in one each 8 s. The way that is found takes the worst of four places, and alarms go by it as well as by their usual ways, each with its own timer.
A liar that swallows a call or answers it falsely can still spoil that call. The next draws its relays afresh, and at worst the adverts do what they did before.

## Measurements

Simulated sleepers on 16 channels, with 5 stamps a second. Alarms are raised for 100 s from the loss, 40 or 50 in a run. These are the median and the slowest, in seconds, with the first build.

| mine, and what is lost | before | with calls |
| --- | --- | --- |
| 70 hops; eight gateways destroyed | over half had not arrived 220 s after the loss | 8.8 and 22; 8.7 and 18; 9.9 and 21 |
| the same, with their cables cut | 75 and 143 | 8.5 and 22 |
| the same, with 17 cables | not run | 7.8 and 19 |
| four levels and a loop, 20 vehicles; 11 cables | not run | 9.3 and 18 |

The slowest are those of the first four seconds, which wait for a first try to fail, and for the call.

With the cures below, three new seeds took at most 22, 25 and 26 s with the gateways destroyed, and 19, 15 and 25 s with their cables cut. One of the branched mine took 28.5.
The aim of 15 s holds at the median, of 8 to 10, but not for the first alarms.

## What is left

We had guessed that drawing relays afresh would soon get past a liar. It does not, if the liar also keeps making and answering calls of its own: a device takes only the first answer.
In 20 hops, the slowest alarm then took 29 to 87 s with one such liar, and 90 to 119 with four. The cure is probably an answer that proves it is fresh, such as the gateway's signature on the time. It was not built.

Ordinary stamps do not take the way that a call finds, so that a false call cannot divert them. At 70 hops, only a third to two thirds of them were archived within 120 s once the gateways were destroyed.

## A fault that this uncovered

In a mine of only 20 hops, three runs of six had an alarm that took over 30 s, though a trace showed its call answered within a second. We had guessed at lost calls.
An alarm's turns alternated between the two nearest gateways, but each failure also swapped their order for uploads. The two cancelled out, and every turn went to the dead one.

| 20 hops, over six runs or more | the slowest | the worst median |
| --- | --- | --- |
| calls alone | over 34 | 6.3 |
| a turn avoids the gateway of the last | 13 | 6.6 |
| the way that was found is taken at once, even if it is the usual second | 8.8 | 2.2 |
