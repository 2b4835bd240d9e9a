# A holder acknowledged a relapse that it had not saved

Found by an independent reader of the changes (a model).

**How it showed.** An issuer told its holders that a stamp was exposed again, and was lost just as they lost power. Nobody then owed or reported the stamp.

**Cause.** The holder changed its index in memory, and answered at once.

**Fix.** It writes the index, and answers after the sync. If the write fails, it answers and keeps trying, and the issuer still tells any new start again. To refuse would have a full disk asked for ever, and use up the turns of sound holders.

**Cost.** One sync for each relapse.

**Test.** `Relapse.ThatAHolderHasAcknowledgedOutlastsItsPowerCut`.
