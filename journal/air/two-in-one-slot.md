# Two neighbours in one slot

A device that has too few neighbours to join the sweep beside it now tries another slot, after 64 rounds and then ever more seldom. Before, it could stay without the time for good.

In random mine 119, the last device of a stub and one of its two neighbours came to share a slot. Neither hears the other while it speaks, so each forgot the other. The last device then had one source, and so no depth. The third device heard both, but ousts only those that have a depth, and a device with none moved only if it heard somebody that did not hear it. So nothing changed for the six minutes that the run had left.

Ousting devices without a depth was not tried: all lack one while a group spreads, and moves cost most then. The rule that was chosen acts only on a device that has no time anyway.
