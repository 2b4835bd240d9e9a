# A way for every entry

One function gives every exposed entry a way to one of the mine's furthest ends, so none is left unsent.

**Status:** Partly replaced: [a map](one-map-of-the-tunnels.md) now picks the ends.

## The problem

Storms of faults on 24 daemons left stamps within one fall for minutes after a cut had healed. Three earlier patches had each cured one such case.
Two functions decided apart: one said which entries had gone as far as the mine allows, and another chose a way for the first of the rest. Between them stood five predicates on old copies.
An entry that fell between the two was never sent, and held up all behind it. A way also had to be four devices longer to be worth another copy, and a heal often adds three.

## The design

The device keeps where its ways end, and chooses the one or two ends that lie furthest apart. One function shares the exposed entries out: each goes to the first chosen end that lacks it, or else down a side that has not been tried.
What is left over is, by definition, hemmed in. It asserts that nothing is left over while the chosen ends are far enough, and the sender asserts that whatever is owed has a way.

Old copies are no longer judged at all, so a change in the mine needs no bookkeeping. The code is about as long as before, as the tests below then asked for more.

## What the property tests found

Each draws 32 tunnels of 21 to 29 devices, where only the last few devices will do.

| stamps stayed exposed when | cure |
| --- | --- |
| the other side ends within radio reach, so no way began there | the last neighbour on that side is an end too |
| a detour stopped one device before the last | every other detour leaves chance out of its last step |
| a second heal came within a minute, and its notice was rationed | exploring slows down linearly for its first minute, and again once an end changes |
| all devices were frozen during the heal | a freeze starts exploring afresh |
| a vehicle's ways all went one way: no list names it, so its first relay cannot tell onward from back | the vehicle names the second relay |
| a vehicle's end on one side was stale before it had learnt the other | it tries both within a second |
| a vehicle's stale relays failed, which left it on detours that ended short | such a failure picks no detour, and it seeks both ends by the survey |
| the issuer is in a side heading, so both ends lie the same way and relays always took the longer (14 of 32) | the survey gives the way to the device that is furthest from the best end |

Wrong guesses: letting a vehicle rest after one short copy looked thrifty, and left 19 stamps of a storm exposed for five minutes. And the second relay's name had no effect at first, as packets of that rule never carried their list of relays.

Letting a vehicle's new way to a holder replace its old one made a loop: where both sides led to one holder, each seemed untried in turn, and a batch went several times a second.

Demanding a copy at each new best end made a sealed section of ten sleepers copy its logs again and again, for nothing. While the ends are over two hops too near, one copy is all.

## Two wrong answers

An upload leaves its far copy with a relay, and counted each hop as onward, as "a way to a gateway never turns back". With lost adverts it does. A simulation of 70 hops called a stamp clear on a span of 19.
A hop now counts only if the survey agrees, and one that turns back undoes the last.

Health counted a far holder until its fourth unanswered question. It now stops at the first. The copies are still made again only after the fourth, as they may be a whole history.

## The lab's check

With late stamps counted as a broken promise, 5 of the sweep's 200 seeds on one channel failed on some build, as did 3 with channels, 2 old trials, and none of 80 on Linux hosts.
Four were on fast radios on mains, and are cured. The rest are sleepers or slow radios: most wait 10 to 70 s for a hop, and two find a heal too slowly. Failing runs on the former was then tried, and other tests found more there: a mine with a loop in which 141 stamps never got clear, and 12 that took up to 72 s after a fall. So the check only counted, until [the poles](the-poles-of-a-mine.md) cured those.
