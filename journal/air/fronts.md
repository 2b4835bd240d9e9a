# Why a group could not cross a crowd

The edge of a spreading group demands the air for time, which doubled how far a group gets in a crowd.

**Status:** Stands, and tunnels now [have fronts too](a-successor-among-stamps.md).

## The problem

Grids and levels on four to six channels had no time after four minutes. On sixteen, `dense-level.toml` took 177 s, at 50 frames a second from each device.
The guess was that beacons were drowned. They were not much: 60% came, where loss and fades leave 77%.

Figures are simulated. **Spread** is the mean share of devices in the largest group from 10 to 80 s of a cold start, over small working mines 1011, 2002 and 2009 on two seeds each.
It differs by about 5 between runs that should be alike. **Level** is mine 3006, with 195 devices on 16 channels, on two seeds. The log and the groups changed meanwhile, so compare only within a table.

## The cause

With no votes or maps, spread went from 23 to 26. With no stamps or records it went to 51. So the time was being starved, against the rule. A trace of three devices that stayed outside showed how:

1. A device joins on the same lines from two neighbours. An invitation takes three frames, and three in ten arrived.
2. Its teller took it to be delivered, and waited up to 8 s. A young group's lines change in about ten, so two tellings seldom matched.
3. News in encores waits in no queue, so its senders stated no demand, and stamps kept the air.
4. Those left outside founded groups of their own. The dense level had over twenty at once, and each had to cross it.

## What was tried

| change | spread | level | its frames a second |
| --- | --- | --- | --- |
| none | 23 | 31 | 42 |
| always strained | 26 | | |
| a *front*, where two neighbours follow another group or none, demands the air for time | 27 | | |
| and the others then get 0.3 of their air | 34 | | |
| **and news has its full share; a crowd in a new mine waits for the feeds' group** | 45 | 55 | 35 |
| **and a crowd invites in encores, on any number of channels** | | 59 | 27 |
| only devices with a feed found, and nothing else | 33 | | |

Each of these was added to one of the rows above, and gained nothing:

| idea | result |
| --- | --- |
| a sequel whenever anybody is left out; six partners; slots that avoid other groups' | 33, 32 and 34, for 34 |
| invitations that open for six rounds, and are always sent to each reader | 38 for 45. Their sender could say nothing else meanwhile |
| two spares, as sums of any of the parts | 41 for 45 |
| messages make way for neighbours' encores | 61% of encores came, for 50, but only 21% of copies, for 46 |
| no cells on lent channels; more cells under strain | Both let more calls out, and 2009 was 77% and 63% tight, for 96. **The air was past its peak** |
| [fewer partners once a group has passed](../../experiments/air/fewer-partners-in-calm.patch) | half the greetings in 1010, and no better time |

Two things came later, each on one seed.

- The feeds founded a group on their calendars, and three seconds later one on true time, so each mine was crossed twice. With no such group in the first 30 s, 1011 and 2002 were 97% and 96% tight by 150 s, and 5106 was one group after 40 s for 80.
  That wait delayed a start with dead feeds, so it holds only where a feed has been heard of, and in crowds.
- Records take little of a front's air, so only stamps and maps are now cut. With 11 times the air for records, late stamps in four mines went from 153, 123, 15 and 6 to 94, 96, 2 and 1, and the time came no later. Seven times was kept.

## After the front

Strain fed itself. A vote that had waited a quarter of a round demanded the air, which closed the lent channels and made the next one wait.
Now news counts as stamps until it has waited a round, and votes weigh no more than it. Channels stay lent until beacons are lost, and on scarce channels records count waiting stamps up to three times.
Together those took the wait at p99 in mine 1001 from 10 s to 2.5. With no demand from news at all, 2002 and 1011 had hardly any time.

## Vehicles

The answers that were still wide were all vehicles'. Each handshake in mine 2009 was traced.

| cause | cure | gain |
| --- | --- | --- |
| A vehicle made way for the beacons of all 25 in range | It does so only for those that it speaks to | 96.3% tight to 99.0 |
| Its greetings were rationed, so a quarter of the replies to its introductions had nowhere to go | They go with each introduction, which [now rides in its turn](traffic.md) | 100 such replies in 70 s to 2 |
| It was served in every third turn, whether or not that came | It is served again until it shows that it has opened one | with the last: half the introductions, and 99.4 to 100% on four seeds, for 97.8 and 99.7 on two |

## One channel

In sweep seed 9215, 21 devices sent 130% of one channel, and 38% of turns came. Rivals are counted from turns, so the fuller the air was, the fewer were counted. Interferers out of range never are.
So a device now counts the turns that it misses, and the air that beacons share shrinks with them. Seed 7510290 went from no time to all tight, in four variants of six.
Seed 9215 did so in none: three stamps a second are more than that air carries. A demand at fronts gave 52% and nothing.

In a packed room of sixty, maps took up to a quarter of the channel for three minutes. With none, seed 2 had a time at 110 s for 200, and kept it for 98% through a burst.
Cutting the air of votes, news or the lower classes there gained little or nothing.

On two channels a round of votes stopped stamps. Counting news as stamps for its first round took their wait at p99 from 1.8-3.5 s to 1.6-2.1, on five and six seeds.

Health reports had rested as records do, and 40 sound devices of an overloaded tunnel showed as overdue. They now weigh as stamps, and none does.

## Current

Listening took 0.58 of a tunnel's 0.91 mA. By a count of appointments, neighbours' beacons are 0.26 of that, and cells 0.08.

| change | gain |
| --- | --- |
| a receiver stays 2 ms for a repeat, not 6 | 0.016 mA |
| it listens for a neighbour's move after two lost turns, not one | under 0.01 |
| on free air a last piece is repeated, with no question first | 0.015 mA; the wait at p99 from 634 ms to 526 |

A busy device also no longer listens for messages that were not announced, which was not measured alone.

## What is left

- **Crowds on four to six channels carry too few stamps.** Mines 1011 and 2002 issue about 2 a second of 5 and 6, and 3014 issues 8 of 21. Their time comes late or not at all.
  Three calls in ten are heard there, and two answers in three. Only a schedule of whole bursts could change that by the factor that is needed.
- **A gateway in a crowd takes 5 kB/s**, of about 13 that its radio could. Useful frames fill 22% of its time, and 14% of calls to it are heard. `dense-level.toml` needs about 6.5.
  Two or three times the air for records gave under a tenth more, and a wider window nothing. A gateway that names its next sender, and bursts that go on after a beacon, are the things to try.
- **The thin vein** has a time on three seeds of five. Both others have a link that has faded on all four channels, so one path is left.
- **Links that are 10 ms late.** Listening first at the two ends of a link's width brought 54% of turns, for 49, and no time. Links are lost before twelve beacons have shown them to be slow.
