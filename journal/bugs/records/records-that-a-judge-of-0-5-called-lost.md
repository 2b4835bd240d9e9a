# U3: Records that a judge called lost under 0.5

Seen in runs of the largest mine as processes, whose disks were not kept. It has not recurred where the disks were read.

**How it showed.** Two stamps ended a copy short, and the outside judge called 20 records lost.

**Likely cause.** That judge fetched records from running devices and the mirror. In [a later run](../../lab/the-target-on-real-machines.md) whose machines fell behind, it called 23 lost, and all three that were looked for were on their issuer's disk.

**Attempts to reproduce it.** The last run there had 8,000 processes, two losses of power, a pause and a partition. Every issued stamp was read back from the stopped disks, among them all 11,903 of the outside clients. [The simulator](../../lab/where-the-time-goes.md) lost no record of that mine on two seeds. Neither shows what became of the first 20, or why the two were short.
