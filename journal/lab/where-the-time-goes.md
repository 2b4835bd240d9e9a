# Where the target's time goes

**The question for a second machine:** at full size, which devices and stamps are last, and what do they wait for, before and after each change to the roads? One simulated run of `rockburst.toml` takes four processor hours, and the one machine of 32 cores is taken up by small mines and tests. One more machine of 32 cores, held for one run at a time, is the least that answers it in a quarter of an hour.
