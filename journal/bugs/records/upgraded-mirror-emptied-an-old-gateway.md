# An upgraded mirror relieved a gateway of 0.6 unguarded

Found by a tester that had not written the code (a model).

**How it showed.** It started without its disk, and the true archive had 0 of 100 stamps.

**Cause.** The check had moved from the mirror to the gateway, and 0.6 ignores what the mirror says of itself.

**Fix.** A mirror refuses by itself, unless it is confirmed or the gateway says that it will judge.

**Test.** `tests/bugs/storage/upgraded_mirror_empties_an_old_gateway.py`.
