# Turns of alarms

Alarms that have waited go four batches at a time, and only silence counts against a gateway. The last of 75 arrives 9 s after a heal, where it took 124.

## The problem

A gateway had one set of alarms "sent" and one deadline, which stood for four things: what was on the air, when to try another way, how long to rest, and whether the gateway could be excused from `delivered`.
That was true enough for one alarm. [With more than a batch](../bugs/records/alarms-of-a-cut-trickled-out.md) all four were wrong.

## What is kept now

| fact | gives |
| --- | --- |
| each batch's places, once it has been read | what else may go |
| its deadline, from its size and the batches ahead | a miss, if the gateway has answered nothing since it left |
| misses since the last answer | another lane at once, and from the second a rest |
| the alarms that an archive had when the missed batch left | which of them the silence excuses |
| the alarms that found no way, and when they got out | 12 s of listening for a second gateway, and ten more minutes of urgency |

## Options

Only the chosen ones were built. The others fell to the arguments here.

| question | chosen | not chosen |
| --- | --- | --- |
| how many batches | one to a gateway that has not just answered, and then four | one at a time costs a round trip for each eight alarms. Four always would quadruple the air that a cut wastes |
| which first | those of the last 30 s, and then the oldest | newest first starves the very newest, as a batch is read forwards and its length is not known beforehand |
| a batch that never arrives | the next try begins after it | resting only its own alarms would stream a whole backlog into a dead way |
| the end of a rest | after at most 10 s, if no gateway has the alarm | at any archive's answer, which helps only a device that has other stamps to send |
| an excuse | two silences, the later while another gateway had the alarm | one is a lost frame. And silence during a cut says nothing of a gateway |

## What failed

The first build forgot a gateway that a call had found as soon as its rest ended, and so never rested again. An earlier test of that very flood caught it, with 21 to 30 messages a minute where it allows 19.
