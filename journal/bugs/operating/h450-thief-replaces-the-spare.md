# H450: A copy of the authority's key could replace the spare

Now only the spare can replace the spare, in every mine that 0.7 founds and in an older one that asks for it. The price is that a lost spare can never be replaced.

**How it showed.** A copied key replaced the spare, and then itself. Both `recover` and `merge` then refused the owner. An independent reader of the manual found it (a model).

**Cause.** The authority's key alone could name a new spare. The spare was designed against loss, and not theft.

| option | outcome |
| --- | --- |
| Refuse in the command | Worthless: a thief has 0.6, or a program of their own |
| Refuse the old update in every roster | Rosters that hold one would no longer open. Its date is the signer's word, so no date can tell old from new |
| Let any earlier spare win a merge | A spare that was replaced because it leaked could take the mine back |
| A founding format that guards the spare, and an update by which the spare names the next | Chosen. Older rosters open as they did, and `roster show` says that they are unguarded |

That alone left a way round. The thief has the signer's key, so could part from the history before the guard or the last replacement, and merge the owner's branch into that. A merge kept its own side's spare. It now takes the branch's if that descends from its own, and is invalid if it would drop a guarded spare that it shares nothing with.

An older mine is not guarded by itself, as devices on 0.6 cannot read the new update.

**Test.** `suspects/thief_replaces_the_spare.py`, `Spare.OnceItIsGuardedOnlyItCanReplaceItself` and `Merge.UndoesNothingThatTheSpareHasSigned`.
