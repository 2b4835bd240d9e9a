# The target on real machines

## The first question

`working-mine.toml`'s 4,100 processes fill 32 cores, and fell 15 s behind in the cold start. `rockburst.toml` has 8,000, and much more load, so one machine cannot run it at speed 1.

Does it keep its time, and get its stamps out, as processes on several machines, with real delay between them and clocks that drift apart? What breaks first?
Twelve machines of 8 cores give 83 devices a core, against the 128 that only just sufficed with no accident.
