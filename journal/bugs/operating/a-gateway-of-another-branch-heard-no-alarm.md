# U62: A gateway that only one branch knew heard no alarms

Known from reading the code (by a model), and first shown by its test.

**How it showed.** A fall cut the radio, and each side changed the roster. A gateway that one side then enrolled exchanged no alarms with the other, over a sound cable.

**Cause.** A gateway introduces itself with the updates up to its key. The far side took only those that continued its own roster, and asked for none if its version was as high.

**Fix.** It asks backward until an update follows a version that it knows, and then forward. The messages are the same, so a gateway of 0.7 can be the one that is introduced. The branch is kept only for its gateways' keys, and only if the signer at the fork is still the signer. It brings back no key or role that the far side has ended.

The test found a second bug. The version to introduce was found by bisection, which goes wrong for a gateway that has lost its role and got it back.

**What is left.** The cable knows gateways by number. If both branches enrol a gateway under the same one, those two are not introduced until the merge.

**Test.** `fleet/gateway_of_another_branch_hears_no_alarm.py`, and two in `IntroductionsTest`.

**Cost.** Two small datagrams for each greeting to a gateway that does not answer, and up to eight branches in memory.
