# X5: tests that were eased or deleted

Found by a reviewer of the tests (a model).

The tests of reordered, repeated and changed fragments, and of memory under a flood, went with the old transport and were not replaced. `src/device/mac/pieces_test.cpp` has them
again, for the inbox. One differs: the old fragments carried a checksum of the whole message, and pieces do not, as every message is authenticated above. So the test
asks that a changed repeat never replaces what is held, and that pieces of two messages are never joined.

Three checks of `src/device/log/upload_test.cpp` had been eased too: the loss on the way, the number of places for a liar, and that the archive is unchanged.
