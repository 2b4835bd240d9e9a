# O191: Liars spoiled an alarm's call for a gateway

Found in the simulator, by the author of the calls (a model).

## How it showed

With the near gateways destroyed and four liars on the way, the slowest alarms of six seeds took 28, 66, 67, 87, 90 and 91 s.

## Cause

A device took only the first answer to a call, and then stopped passing the call on. A liar answered at once, with a dead gateway's last advert.

## Fix

In part. An answer with a later round replaces the one taken, and only the word of a gateway in reach ends a call. The same seeds took 15 to 31 s.

With ways to each piece of the cable, seeds 1 to 12 took 3 to 29 s, but for 30.3 and 46.8.

What is left: until the working gateway begins its next round, a dead one's last may be the later. Having a call begin a round would let a stranger cut the health reports short.

## Test

`tests/bugs/records/later_round_answers_a_call.py`. Open: `liars_spoil_an_alarms_call.py`.

## Cost

A call that reaches two gateways may be answered twice.
