# `stamp`, `get`, the libraries and the bridge hid a possible retry

Found by a tester that had not written the code (a model).

**How it showed.** A keyed alarm was lost with its disk, and repeated 20 s later. `verify` cautioned the new stamp. `get` called it anchored, and the bridge published "proven" UTC that began after the event.

**Cause.** The mark is a note in the record, which only the inquiry read.

**Fix.** Each reader takes it from the record, through `may_be_a_retry`, and has the field `may_be_retry`. The bridge gives no earlier edge for such an event.

A field in the local protocol would have needed a new version, and would be missing from an older daemon's reply. Reading each stamp's record took 80 us of a batch's 290 us a stamp. Stamps of one entry now share one reading.

**Cost.** The library links the record's decoder and libcbor, and has grown from 0.5 MB to 1.0.

**Test.** `recorder/every_reader_marks_a_possible_retry.py`.
