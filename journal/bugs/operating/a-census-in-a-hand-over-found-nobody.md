# A census in a hand-over found nobody

A device now also takes part in a census that names the parent of the group that it follows.

**How it showed.** The whole test suite found it, just after a census was narrowed to one group. Forty seconds after a gateway was destroyed, `roster retire` said that 0 voters answer.

**Cause.** The command names the group of the device's answer. Through a hand-over that is still the parent, while every device already follows the heir, and compared the call with that.

**Fix.** Either name will do. The heirs of one parent on two sides of a cut stay apart, as answers from a neighbour that follows another group are dropped.

**What was not done.** The first plan was for the command to ask again, and at last to ask everybody. That would have counted the far side of a single link again.

**Test.** `archive/lost_gateway_fails_every_audit.py`.
