# What a consumer was told is one state, which its cursor names

`events` judges whatever may have changed as it would a new event, and compares that with one set of what the consumer was told. The cursor's sum names that set, through a file that all consumers share.

## The problem

Testers that had not written the code (models) found six ways in which a consumer's view parted from the timeline's. The follower kept four sets, of which the cursor covered one, and each had its own rule for when a doubt was due. [The bugs](../bugs/library/consumers-missed-doubts.md) lay between those rules.

## Taking back a doubt that ended while the consumer was away

A sum shows that something has changed, but not what.

| option | against it |
| --- | --- |
| the ids in the cursor | One revocation can doubt 200,000 stamps, and each line has a cursor |
| a sketch in the cursor, from which a few differences can be recovered | A cover clears thousands at once |
| keep all ids that anybody was ever told, and clear those that do not stand | It clears what this consumer never had, and one that takes a line a run makes no progress |
| a table in the index of tries | A consumer that cannot write to the archive has only a passing copy of that |
| **note each step from one sum to the next, in a plain file** | About 70 bytes for each change that anybody is told, which are never dropped |

Only the last was built. The file needs no lock, as lines are appended whole, and needs no trust, as each line names the sums on both sides of its step. It is synced before a new sum is printed. Without it, the rule of 0.7 remains, so cursors of 0.7 resume.

## Cautions on last stamps

A quarter of a battery's stamps get that caution for up to 70 s, which is why plain consumers were never told. Putting each in the set would double a quiet mine's lines. So only one that has lasted 70 s by the archive's own reach is a mark, or any in an archive that no gateway feeds. `--news` keeps the others in memory, so both kinds of consumer have the same cursors.

At first every lasting caution was told. But each crash leaves one, so a storm of restarts gave 20 such lines among 2,167 events, and two of the tests' own consumers took them for repeats. Now a plain consumer is told only if the device has not stamped since, as when it is buried. So it still misses the caution on the last stamps before a restart, which `timeline` has.

## A locked catalogue

Giving events after 10 s is not enough for a consumer that polls, as its run must also end before it can get the next alarm. So the judge itself gives up on the lock. A run that is only slow still waits for its own judgement, after it has given the events: a small archive's is not saved, and would otherwise never end.
