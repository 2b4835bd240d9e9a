# What a mended archive is owed

A loss makes every source so far owed, in the archive's own list, until it is read again or a backup stands for it. That keeps a doubt through mending and collecting, and ends it after a restore.

## The problem

Three readers needed to know whether a loss had been made good, and each guessed. The timeline took mending for the end of it, and passed a false stamp. `events` took the loss for lasting, and exited 1 after a full restore. A new archive knew nothing of its source's damage.

The lost file may have had anything, and the rest cannot always show what. A gateway gets only parts of a journal, so even a hole in the middle of one is no finding there.

## Options

Only the last was built. The others were rejected by reasoning.

| option | against it |
| --- | --- |
| Doubt for as long as the line `mended` stands | It stands for ever. A gateway mends itself, and has no neighbour's journal for the newest 8 to 30 minutes, so one bad sector would doubt every later accident |
| Count each open tail from before the mending | Every device in a gateway's archive has one, and it misses holes in the middle |
| Keep the lost places as rows, from the segment's list | Exact, but the open file has no list, and a list can go with its file |
| Have a backup note the original's count | Exact too, but no stored backup has it, and reading the disks again would not end the doubt |
| **Owe each source again** | A backup that is older than the mending leaves a gateway's time since then owed, even if the lost file was older still |

## The rule

A disk is owed whole, and a gateway up to how far it had been read. Where a segment's list survives, only the journals that it shows as harmed count. A stamp is doubted only if no neighbour's journal speaks for it, as before mending.

Lists are merged when one archive collects another, and that goes wrong both ways. A backup would inherit a debt for what it holds, and a gateway's own archive would pay its debt by saying how far it has got. So `collect` works out what each side has whole, and adds lines until the joint list says that.

A mirror reads its gateways again after a loss, so it owes nothing for long that they still have. Nothing says when it has caught up, so `events` on a mirror goes on telling of the loss.

## What counts as payment

The first version took the act of reading for payment, and judged each source by itself. A tester found five faults in that, three that ended a true doubt and two that kept a false one. The rule is now that a debt is paid by what the archive holds when the command ends. A source pays only if it still has what it gave, and the list of a damaged segment shows just what must come back.

| option, rejected by reasoning | against it |
| --- | --- |
| List each `collect --free` | Disks also erase for room, and for other archives. Their index tells of all three |
| Mark a short reading only while its disk is owed | A new archive of emptied disks would pay the debt of one that collects it |
| Delete a mirror's notes at a loss | They also say how far its gateways had got, which other findings need |
| Compare the backup's cursor with the counts of the lost file | A loss is listed with no counts, and merged lists have several archives' |

An archive that was mended by an earlier command has lost that list, so only a backup with its latest readings, or the sources, can pay.

## A source that is no longer the same

A wiped disk, an old image and a gateway's new archive do not know what they once gave, and each paid a debt. So the archive's list now remembers it: the places of each disk's own journals, and when each gateway's archive was begun. That costs a line for each start of a device at each visit that finds it longer.

| option, rejected by reasoning | against it |
| --- | --- |
| A disk that has ever lacked its earlier journals pays nothing | The old image and the new disk together would never pay, nor two devices that had one number |
| List the copies on each disk too | Ten times the lines. A disk's own journal of that time is nearly always in the same lost file |
| Know a new archive by a cursor that it does not know | A whole restore has other cursors too. It keeps its first line, and so its date |
| A mirror takes over each debt that goes past its last note | One that had followed all along would owe a few seconds for ever. It does so only if its reading skips something |
