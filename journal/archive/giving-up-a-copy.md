# A copy is given up only to storage that is other, lasting and meant

Each archive and shelf has an identity inside it, and whoever gives copies up remembers those that it has given to. With the file system's own answers, that replaces the notes of mount points. Nine kinds of wrong storage are now refused by all four jobs that give copies up. The price is one command, `segments confirm`, after a move to another disk.

**Status:** its rule of what is meant was replaced by [one confirmation of each keeper](confirmed-keepers.md).

## The problem

Version 0.6 proved that a copy could be read back, and not where it was. Models that had not written the code found these:

| case | lost | why |
| --- | --- | --- |
| `segments retire` to the target of the link `segments` | 602 of 602 stamps | names were compared, so each file was copied onto itself and removed |
| `collect --free` into tmpfs | all three copies | nothing asked what the file system was |
| a root that is an overlay on memory | 20 of 20 | the same |
| a scratch mirror in a container of the same image | 301 of 301 | a mirror was known by machine id and path |
| a container that starts before its disk | 301 of 301 | its volume is always a mount point |
| a read-only key | the same | the note beside it failed in silence |
| a first use under a bare mount point | all that was given | there was no note yet |

## The rules

All are in `archive/keeper.cpp`, on facts from `host/os/medium.cpp`.

- **Lasting.** A folder in memory is refused. `MESHTIME_TRIAL=1` lets records be kept there, but even then only memory gives up to memory.
- **Other.** The two folders of records must differ in inode and birth time. A shelf must have none of an archive's own files.
- **Meant.** A keeper that the giver knows is accepted, unless a copy of it has since taken its place. A new one is accepted on the volume of the last, or if it is the first or the last was on the giver's root disk, unless it was begun in an empty folder of the root disk. Anything else must be confirmed.

The identity is a random number, hashed with the birth of the folder. So a rename keeps it, and no copy has it. A mirror's gateway keeps the note, so the mirror needs nothing writable but its archive. `collect --free` keeps it beside the key, and if it cannot, gives only to a confirmed archive.

The first version doubted every empty folder. A `retire` that was killed just after making its shelf was then refused for good. To doubt only folders that are open to other users missed closed mount points. Now only the target itself is spared, if it is closed as these programs make it, and so are temporary folders. The same tester then filled a bare mount point with the daily backup, after which it looked meant. So doubted archives count as nothing.

Taking a new disk without a question, when the last keeper was on the root disk, at first left that keeper good. The tester then had records given to the old copy under the new disk's mount point. It now needs confirming again.

## What lost

These were weighed against the cases, and not built.

| option | why not |
| --- | --- |
| a random identity alone | The commonest wrong folder is the old copy that was left under a new disk's mount point, and it has the same number |
| a copy inherits its original's standing | A trial that begins with `cp -a` would too |
| a new identity always waits for the old mirror | The manual's next archive, and a restore, would wait 30 days. So a mirror's place among its seniors comes from the folder that it was made in, which containers do not share |
| confirm every new folder on the root disk | A laptop has no other disk. Only an empty folder looks like a mount point |
| `/etc/fstab`, or the table of mounts | A container sees neither of its host's. An overlay's `upperdir` names a path that may be out of sight |
| an option that confirms | It would stay in the daily job for ever. A mark inside the folder is away when the disk is |
| a key in the daemon's settings for trials | The commands have no settings, and a rig would need it in each file |

An overlay gives its upper layer's figures, but its own type. So that layer is asked for a file's map of blocks, which ext4, XFS, btrfs and F2FS have and memory lacks. ZFS and raw flash lack it too, and are told by their block size and by counting no inodes. Those two were not tried, nor were zram and the device mapper. An image file in memory was. The tester got past this with btrfs on such an image, whose disks are now asked for; with an image that was deleted; and with an overlay on one. Only the overlay's options name that layer, so they are read, but only ever to refuse.

## Who may, and what may go

Any collector's key could have a gateway with `keep_days` give up its records. Now only the first that does so may, while it is in service, or those that `relieved_by` names.

`collect --free` used to free stamps that no gateway had, once they filled half a device, and those missed the stream. Now it says that room is short, exits 1, and frees them only with `--free-unsent`.

## Earlier archives

One gains its identity when it is first mirrored into or given to, and keeps the place by which gateways knew it. Reading needs none, so a read-only archive or shelf is never written. The notes of 0.6 are still read, though never written. At first they were not, and a tester (a model) had an upgraded job give to the archive that 0.6 had left under a bare mount point.

## What cannot be told

- A first use under a bare mount point that has other files in it, or is itself the target and closed to other users, or is not on the root disk, or is a container's volume. It is the same as a folder that was meant.
- A disk that was cloned block by block.
- On FAT and FUSE with no birth times, a copy from its original. The volume's type still tells most.

## Tests

`tests/bugs/storage/drawn_faults_on_giving_up.py` draws from the four jobs, nine wrong targets and three right ones, on ext4, XFS and btrfs. The other cases in that folder show one fault each.
