# V108: A lone device's stamp gets only an estimate

Found by a reviewer of the promises (a model).

It is the price of the fixes of V1 and V38. Nobody watched the counter, so two steps that cancel leave no trace, and move the stamps between them by any amount.
The order of the log and later receipts do bound such a stamp, but only to the whole time alone. `witnessed_before_row` already gives the later end of that.

That bound was then built: a stamp between two landmarks got all the true time from one to the other. The case passed. It was tried on a tunnel of ten with one device alone for 900 s.

| of 1,221 stamps, 74 with only an estimate | before | with the bound |
| --- | --- | --- |
| of those, with a UTC | 0 | 73 |
| their median half-width | 36 ms, not proven | 434 s |
| other rows that are ordered against all above them | 1,146 | 722 |
| rows in a span of 10 s | 7 | 79 |

That is true, but it tells an inquiry less than the estimate does, and it gives nothing to a device that never comes back. It was undone. No narrower bound can be proved while nobody watches the counter: for any instant of the time alone, a step before it and the opposite step after it give the stamp its reading at that instant, and change no other byte in any log.

Open. `tests/bugs/inquiry/lone_stamp_gets_only_an_estimate.py` shows it.
