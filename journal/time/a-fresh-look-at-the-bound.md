# A fresh look at the bound

Holding the proof against the code found six gaps that the sweep had missed, and all were closed.

A reader who had written none of the new radio protocol held the proof against the code. The sweep showed none of what follows: 200 new seeds gave no wrong answer
beforehand. Each finding is a place where a word of the proof meant less in the code.

| the proof says | the code meant | what followed | the cure |
| --- | --- | --- | --- |
| members are neighbours | they were, at the founding | a cut between two pairs of members, on a loop, left the group alive with 16 votes on each side. Holdover never ended, and each side could have a liar | a member that hears two others only at second hand asks to leave |
| a line is told at most 10 s early | at most 10 s before it is *handled* | a line that was 40 s early was believed after a pause of 35 s | date it by its arrival |
| a replay is old | it echoes none of the last 8 beacons | a pause stretches 8 beacons without limit, so one liar could deliver the last one's words | the beacon echoed must be under 58 s old |
| a new pledge covers the last one | it replaces it | a voter that restarted while a member ailed granted 47 s after 62 s, and forgot the difference | no short lease unless it has followed the group since the gap began |
| impossible claims are flagged | on a copy of the sources, during a hand-over | none on the parent was | judge the sources themselves |
| a neighbour witnesses the counter | only the very first, until the first check | that one could make the device drop its bounds every 56 s | begin at the second link, as no bound rests on one |

## The parted datum

On `scenarios/faults/cut-through-the-datum.toml`, seeds 1 and 2, the share of holdover after the cut fell from 0.68 to 0, and the p99 half-width from 62 ms to 0.22 ms.

- Letting one unheard member count would give a lying member a hand-over whenever it liked, and it would stay in the heir. So it takes two.
- A cut that parts one member from three did no harm to the votes, and now costs a hand-over: up to 3 ms for 15 s, where it was 36 µs throughout. That is the price of not keeping two liars' seats for good.
- The first guess was that two lying members would give wrong intervals at once. Six kinds of fault did not, as the middle two lines still hold a sound one. They could forge a lease, though.
  Nothing can close the time before the hand-over, since a notice that has been given runs on. So the bound now states it as an assumption.

## What held

- A beacon in two frames. Its reader checks only its own MAC, so that must lie in the timed frame. The tail of that frame is 69 bytes at the least, and the writer never puts more than about 66 bytes of MACs in two frames. The margin is thin.
- Beacons as messages, asides, coarse units and tips: every rounding is outward, and a replayed aside is a sound device's true word.
- A group named by a check. To pass for another, a group needs a second preimage of 48 bits, within the hand-over.

## What is left

- The MAC does not cover the length of an envelope. A relay that could begin a padded frame before it had heard the end of the beacon would gain the padding's time. No emulated radio can.
- Two groups can be made to show the same 63 bits. Limiting a founder's choices does not help, as its own boot is one of them. A fresh word from each member only limits the search to seconds, which is enough.
  The cure is to show all 128 bits, in a new version of the record.
