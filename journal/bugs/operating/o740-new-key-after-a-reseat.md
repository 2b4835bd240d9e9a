# O740: After a reseat, a new gateway got no alarm from beyond a fall

Found by an independent tester of the clients (a model).

**How it showed.** The radio was cut and the cable sound. After a reseat, the control room's gateway was replaced, and never showed a delivered alarm.

**Cause.** The far gateway learnt a key only by installing the updates up to it, and it must not install a reseat or an era.

**Fix.** It keeps such updates aside, and hears the gateways that they name as guests. It exchanges alarms with a guest and serves it. It takes no health reports from one and does not count on its archive, as the devices on its side could check neither. A second signed channel in the host was weighed, and would have repeated the cable's defence against replays. A tester of the fix (a model) found that a guest outlived its revocation: `revoked_guest_is_still_served.py`.

**Cost.** A gateway on another branch of a forked roster is still unknown until the merge reaches it.

**Test.** `tests/bugs/fleet/reseat_keeps_a_new_gateway_from_alarms.py`, `new_era_keeps_an_added_gateway_from_alarms.py` and `IntroductionsTest`.
