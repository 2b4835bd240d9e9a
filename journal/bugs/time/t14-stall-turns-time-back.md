# T14: a stalled daemon turned time back

Found by three independent testers, of the promises, the clients and the time (models). In 56 of 270 pauses a second program read a time up to 470 us
earlier than the first had.

## Cause

The clock turned 20 ms after the round's reading, but the page was written later. Until then readers followed the old rate.

## Fix

The daemon first makes the old outlook refuse past the turn, then reads the counter again. If the turn is under 10 ms away, it is put off and the
steps repeat. Only then is the new outlook published. So wherever the daemon stops, no reading has two times.

| option | why not |
| --- | --- |
| Check the counter just before publishing | A stop between the check and the store still breaks it |
| Turn only after the old page has expired | Adds 3.4 s of delay to the steering loop |
| End the old outlook before every round | Any stall of 20 ms in a round would make clients refuse |

Readers cannot write to the page, so some instant must exist at which a stop makes them refuse. It is the microsecond between the two stores. The
page's layout is unchanged.

## Test

`tests/bugs/host/stall_in_a_round.py`.

## Cost

One more write of the page in each round. A stop in that microsecond gives `unsynchronized` after 20 ms, in place of 3.4 s of holdover.
