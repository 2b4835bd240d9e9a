# S15: Voters that cannot write stop voting

Found by an independent tester of timekeeping (a model).

## How it showed

Three of seven disks were read-only. After one hand-over, or when the feeds stopped, the mine stayed in holdover.

## Cause

An undertaking covers one group, and one that tracks feeds allows no drift from true time.

## Fix

Open. Such a voter is not counted as spare, so the operator is warned. Six cures were worked through, and none was built.

| cure | why not |
| --- | --- |
| Let the saved band cover an heir | After a restart the voter grants its saved group a lease with no margin. It would not know that it had voted for an heir since, and the parent may live on behind a cut |
| Never grant without a margin after a restart | Sound, but every restart of a voter then costs its vote's exactness for a minute, so a rolling upgrade would widen the mine |
| Have the members that an heir keeps give up the parent for good | The one that is left out and one liar still make two lines, which is a lease |
| Vote unsaved only after 90 s of failed writes, and keep the exact grant for restarts within 90 s of the last save | Sound. But a quorum that is off for an hour while the datum lives would come back 1.9 s wide for over an hour, where it is exact at once. That is the commoner fault |
| Distrust the disk only if it still cannot be written at the restart | A reboot is what mends a read-only disk |
| Vote unsaved once the saved group can never have a group interval again | Sound, but it can be proved only while three of its members live, and are in the heir. It does nothing for lost members, stopped feeds or a restarted daemon |

Voting stops only once more voters are read-only than a quorum can spare, which is more than may be faulty: 3 of 7, or 11 of 31. The assumptions count a disk that cannot save as lost, and such a voter as faulty if it votes after a restart.
So to keep their votes would be to rest the lease on more faulty voters than it allows for.

A vote that leaves no trace cannot be told from none after a restart, so some sound restart must pay for it. The mine holds over meanwhile, and no answer is wrong.

When feeds stop, only a band that always spreads would do. That would put a margin of 1.5 s on every anchored mine after an hour's blackout.

## Test

`Timekeeper.DISABLED_VotersThatCannotSaveVoteForAnHeir`, and `Timekeeper.AVoterThatCannotSaveIsNotCountedAsSpare`
