# Copies are given up only to a keeper that was confirmed

An operator confirms each archive or shelf once, and that holds for one folder on one disk. It replaces the guesses at whether a folder looks like a mount point. `Keepers::admit` decides for `retire`, relief and both kinds of `collect`. The price is one command before a first job.

## The problem

[The last design](giving-up-a-copy.md) accepted a keeper unless one of about ten signs spoke against it, and a probe that failed gave no sign. Testers (models) then lost 100 of 100 stamps in five more ways: an unmounted disk, a second mirror, a gateway's new archive, a first start and an upgrade. R1900 had been called impossible, as a meant folder and a bare mount point look alike. They do, but the job can ask.

## The rules

- **The host that has the disk looks** (`archive/keeper.cpp`). It reads mounts through libmount. A call that fails, or a disk that `/etc/fstab` lists and that is away, is a fault that no confirmation overrides. A mirror with a fault asks for no relief, so an old gateway is safe too.
- **The giver decides** (`archive/keepers.cpp`). It takes a keeper that is confirmed, or that it knows, as from 0.7. It refuses one that a later one has replaced. Confirmations are dated, so that holds for one that it has never met. A mirror keeps the same note beside its key, for a gateway that has met only the old one.
- **A gateway's notes are in two places** (`mirror/register.cpp`), its folder and its archive, and in memory. Each is a whole copy, and they are merged. A mirror counts from its first question, and for the cursor that it says is stored. That cursor has its salt, so it counts for nothing in another archive.
- **A full disk needs no new file** to be relieved. Settings and rosters reach the outlet in memory.

## Options

| option | outcome |
| --- | --- |
| confirm only the first keeper, and take any on its volume | Not built. A scratch folder on the same disk would pass, and on the root disk so would every bare mount point |
| confirm every new identity | The manual's restore and next archive would stop relief in silence. So one at the very path, mount and volume of a confirmed one stands in for it |
| let a confirmed folder cover all below it | Not built. A mount point may be among them |
| let a confirmation end the wait for the key's earlier archive, as in 0.7 | Built first. But now every trial is told to confirm, and would then empty the gateway. It takes the same path [and disk](../bugs/records/r2001-a-confirmed-trial-passed-for-a-successor.md), or a second confirmation. An earlier archive that is heard again is waited for again |
| let only a confirmed successor end that wait | Built, and the drawn lives failed at their first restore: the new archive waited 30 days for its own forerunner |
| give a restored archive a new rank among the mirrors | Built, and all four lives stalled: it was then later than an old trial, and waited for that. It takes the rank of the one before it at its path |
| count whatever archive a mirror fills | Built, and two lives of four stalled: after one start without its disk, the hidden archive was waited for. It could as well have been credited for the true one. A mirror whose host knows better now says so |
| let a confirmation override `/etc/fstab`, as in 0.7 | The refusal would invite the very loss. The operator must mount the disk or take the line out |

## Cost

A job with a new folder each month must confirm each. A mirror of 0.8 that is not confirmed relieves no gateway of 0.7, unless 0.7 made its identity. Counts that 0.7 noted are dropped, so each earlier mirror must ask once more. A mirror that runs once asks one more question.

## What is left

- An operator who confirms a bare mount point that `/etc/fstab` does not list. The command prints the disk.
- A gateway's own first archive needs no confirming, though with `collector_key` devices erase on its word. Only `/etc/fstab` guards that first start.
- A disk that was cloned block by block.

## Tests

`tests/bugs/storage/drawn_lives_of_a_gateway.py` draws mounts, restores, lost notes, trials, full disks, revocations and kills, through an upgrade from 0.7. `drawn_faults_on_giving_up.py` draws wrong storage for all four jobs, and `keepers_test.cpp` has each rule.
