# V108: A lone device's stamp gets only an estimate

Found by a reviewer of the promises (a model).

It is the price of the fixes of V1 and V38. Nobody watched the counter, so two steps that cancel leave no trace, and move the stamps between them by any amount.
The order of the log and later receipts do bound such a stamp, but only to the whole time alone. `witnessed_before_row` already gives the later end of that.

Open. `tests/bugs/inquiry/lone_stamp_gets_only_an_estimate.py` shows it.
