# A chip that was set after the start told no neighbour of its leap

Hosts whose chips had no date when their daemons started missed a later pause of all of them, and answered 10 s behind at ±40 µs.

A device decided once, at its start, whether it had a chip, and only one that had told its neighbours of a leap. So nobody told, and each took its own leap for a faulty chip. A device that sees its own chip leap now knows that it has one. `late_chip_shows_no_pause` shows it.
