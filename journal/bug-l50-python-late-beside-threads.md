# L50: Python's `late` leaves out the last steps

Found by an independent tester of the clients (a model). The case of L3 had shown it on an overloaded host.

## How it showed

Beside two threads that compute, 80 of 93 wake-ups whose `late` was within 200 us came 3 to 38 ms late.

## Cause

`late` was read in the C call. A thread that had waited 5 ms for the interpreter took it as soon as that call returned. The host could do the same while the result was being built.

## Fix

`late` is read again as the last step. If what follows took over 30 us, it is read again.

That alone left 11 of 20 wrong. Waits for the interpreter come in multiples of 5 ms, and so does the longest lead, so another thread's turn fell just after the return.
A sleeper that has held the interpreter for nearly that long therefore lets that turn come first.

Adding an allowance to `late` was tried, and made it disagree with `answer`, which an existing test holds it to.

## Test

`tests/bugs/host/python_late_beside_two_threads.py`

## Cost

In Python a wake-up comes some microseconds later. Nothing can cover a stall after the call has returned, in any language.
