# A full disk is freed from files that are already there

Retiring now writes into spare files whose blocks were set aside, and a store on btrfs is rewritten in place. Full ext4, XFS and btrfs disks can then be freed, by root or by the service's user. Version 0.6 failed on all three.

## The problem

Retiring must write before it frees: a mirror's word, the rows that outlast the segment, and its remains. The reserve was one file that was given back just before. That had only been tried on tmpfs, where a freed byte is anybody's at once.

| disk | what happened |
| --- | --- |
| ext4, as root | `f_bfree` counts blocks that ext4 keeps for itself. With 6 MB "free", the reserve was never used |
| ext4, as the service, after root had filled its own share | The whole reserve was given back, and fell to root's share |
| XFS | It refused a new file with 164 KiB free, which was more than the reserve |
| btrfs, under a device's store | `posix_fallocate` covers only a block's first write, and each erase rewrites the journal and the store |

## The design

A spare is an empty file with blocks past its end. When a write fails, for whatever cause, a spare is renamed into a draft and written instead. So nothing guesses whether the disk is full, and no new inode or block is needed. The remains are written with no journal, as a draft needs none. Where blocks cannot be set aside, as on exFAT, a spare is noise and is emptied first, as before.

An archive keeps two large spares and five small ones. With room, it keeps one more for each segment, up to 16. Those matter only on ext4 while root's share is used up, as the room of the first segments then goes to that share. Once they are spent, root must free its own files.

Spares and stores on btrfs get the attribute `NOCOW`. That turns off btrfs's sums, but each has its own. A store of 0.6 is rewritten once to get it, if there is room. A snapshot still pins whatever is erased.

## What lost

These were not built.

| option | why not |
| --- | --- |
| a larger reserve to give back | Root's share is 5% of the disk |
| write the remains when the segment is closed | They name the shelf, and the rows that outlast it must be added at the last moment |
| make the retired file the next spare | Readers keep it open, and would see damage |

## Tests

The four cases `tests/bugs/storage/full_*.py`, and the full disks that `drawn_faults_on_giving_up.py` draws.
