# T4: A liar's last words second the next

Found by a reviewer of timekeeping (a model).

## How it showed

A liar was cut off, and another began 0.1 s later. False lines spread, and intervals missed by 3.7 ms.

## Cause

Two tellers of a line, or two claims, may be up to 20 s apart. A cut can come between them.

## Fix

Partly fixed. The whole cure for lines is that each teller has been heard since the other told it. That was built, and undone, as it costs a round at every hop and broke promise 7 in a calm mine:

| working-district, seed 1 | p99 half-width | time frames a second | devices left with no time |
| --- | --- | --- | --- |
| without | 170 µs | 3.1 | 0 |
| with | 7,918 µs | 6.5 | 12 |

It is kept for lines that contradict their member's last, which no sound member states, so that costs nothing. The first case passes. Two such liars can still forge a lease, a turn within the notice, or a claim. No cure was tried for claims.

## Test

`tests/bugs/time/liar_just_cut_off.toml`; for the rest, `Peers.DISABLED_TheLastWordsOfANeighbourThatIsGoneSecondNoLease`
