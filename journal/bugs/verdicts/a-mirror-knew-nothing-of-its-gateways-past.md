# V3606 and V3607: A mirror knew nothing of its gateway's past

Found by a tester (a model), on real daemons.

**How it showed.** A new mirror of a mended gateway had none of its doubt. And a gateway's new archive paid a mended mirror's debt, though it never had the journals. Both gave a false order.

**Cause.** A mirror took each note of a gateway's time to mean that it had all before it.

**Fix.** An answer says when the gateway's archive was begun, and what that is owed. A mirror takes over the debt if its reading skips the loss, and notes pay nothing from before either time. See [the rule](../../archive/what-a-mended-archive-is-owed.md#a-source-that-is-no-longer-the-same).

**Cost.** A few bytes in an answer, which 0.7 passes over. Both ends must be upgraded, and a mirror knows a new archive only if it has heard of the old one since then.

**Tests.** `inquiry/mirror_drops_a_gateways_doubt.py` and `inquiry/gateways_new_archive_ends_a_doubt.py`.
