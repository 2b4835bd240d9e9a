# A stranger kept gateways apart, or drew their cable to itself

Found by an independent tester of the guards (a model).

## How it showed

Two bytes in a gateway's name, after a short outage, kept two gateways out of touch. By passing on the replies, the stranger got their records.

## Cause

The next message went to the last caller alone, and the source of any fresh message became the proven address.

## Fix

A caller is answered as well as the known addresses, and only with greetings. A strange address is believed only after the known ones have had two rounds to answer. Putting the address under the MAC was not tried: a host does not know how others see it, and 0.5 would not understand.

A stranger can still stand between two gateways that have no other way to each other. It can also have one direction for 10 s, if that gateway knows no address for the other.

## Test

`tests/bugs/guards/stranger_keeps_gateways_apart.py`, `tests/bugs/guards/stranger_draws_the_cable_to_itself.py`.

## Cost

A gateway that has moved is believed about 4 s later.
