# miniSEED records claimed a quality that they lacked, and spoilt input ended the recording

Found by a tester that had not written the code (a model). A reviewer added that every geophone had one name.

| fault | cause | fix |
| --- | --- | --- |
| With 40 samples lost, a record claimed 50 us and was 80 ms out | Only its first timestamp was used. After a contradiction, the whole record was dated from a fresh clock | Its first and last are tied. A record waits for the next tie, and all that lie between two ties that contradict each other get quality 0 |
| One spoilt byte ended the recording | `int()` raised | The line is left out, and ends its record. It may have been two lines, so the clock begins afresh |
| A blank page left `even_trace.py` with no output | It paired its own reading of the file with ObsPy's | It reads the records once, by itself, and counts those that it passes over |
| The even trace had no quality or flags | ObsPy writes one quality for a whole trace, and was given none | Each new record has those of the worst that it rests on |
| Every station was `MINE` | | It is named after its file |

Marking only the record that has the refused tie passes the finder's case. It fails when the driver dates each record's first sample, as the loss then lies in the record before. Hence the wait.

**Cost.** A record is written one timestamp later. If none comes for 10 s, or the input ends, it rested on the assumption that no sample was lost, [which was wrong too](miniseed-missed-a-loss.md). `even_trace.py` no longer needs ObsPy.

**Test.** `tests/instruments/spoilt_samples.py`, with four ways of dating.
