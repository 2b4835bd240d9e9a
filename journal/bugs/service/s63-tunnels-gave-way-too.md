# The fix of S63 lost records in tunnels

Found by CI: `fall_near_a_busy_gateway.py` lost 18 stamps that were over a minute old. We first blamed the change to uploads, and then a far copy that took a short way for a dead end.
That second one was real, and mending it made the test's own seed pass. Counting other seeds showed that it was not the cause.

| build | of 22 seeds, lose old stamps | most lost |
| --- | --- | --- |
| before the fixes of the air | 6 | 19 |
| with them, before S63's | 5 | 6 |
| with S63's | 13 | 21 |
| the same, with one part of it off at a time (four tried) | 8 to 12 | 12 to 25 |
| with all of its giving way off | 5 | 6 |
| giving way only in a crowd, and with the mended far copies (chosen) | 6 | 5 |

S63's fix made every device on one channel try less and wait longer after a failure. A room of 41 needs that. A tunnel with eight neighbours needs the tries, to get its far copies
away. `must_not_insist` now asks for a dense crowd too. The seeds that still lose stamps are part of R5.

The change also moved the seed on which sixty in one room lose their time (S4), from 4 to 7. Its expected failure runs both.
