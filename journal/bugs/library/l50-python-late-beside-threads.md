# L50: Python's `late` leaves out the last steps

Found by an independent tester of the clients (a model). The case of L3 had shown it on an overloaded host.

## How it showed

Beside two threads that compute, 80 of 93 wake-ups whose `late` was within 200 us came 3 to 38 ms late.

## Cause

`late` was read in the C call. A thread that had waited 5 ms for the interpreter took it as soon as that call returned. The host could do the same while the result was being built.

## Fix

The last step reads the time again. If over 25 us have passed since the reading that `late` came from, that reading is replaced, and the next is allowed half as much again.

It was 150 us at first, which let the first, cold pass through Python stand. In two runs of 200 wake-ups each, 25 us made the median reading 57 and 61 us fresher, and moved the median return by 2 and 20 us, on a loaded machine.

## What failed

The tester's case still failed after that, so we guessed that another thread's turn fell just after the return, and added an allowance to `late`. That made it disagree with `answer`, which an existing test holds it to.
The delay was the case's own: it asked the device for the true lateness, which gives the interpreter up. It reads the host's clock instead.

## Test

`tests/bugs/host/python_late_beside_two_threads.py`

## Cost

One more reading of the time. Nothing can cover a stall after the call has returned, in any language.
