# R36: The keys of erased stamps die with their issuer's disk

Found by an independent tester of these fixes (a model), and by the long-life test.

## How it showed

20 keyed stamps were freed, and the device then got an empty disk. All stamped twice.

## Cause

Holders erase the entries that sign the keys, and nothing fetches keys from an archive.

## Fix

A holder keeps the keys of the copies that it erases, in rows of about 48, and a disk that may lack entries fetches them after the entries. An earlier design was put aside
for two reasons, and each has an answer:

| doubt | answer |
| --- | --- |
| Without its entry a key is unsigned, so a liar could have an event that it foresees called stamped | Only a disk that has its own reason for doubt asks. One holder's word leaves that key in doubt, and it takes two to call it archived |
| 65,536 keys take 8 MB for each issuer, on disks that were full | That was with a row for each key. Packed, they take 1.2 MB, and all issuers' together at most a sixteenth of the disk |

These were considered, and not built:

- Listing erased places in every inventory would also expose a whole backup. But a liar could then make a sound device doubt keys at any start.
- Asking the holders about each new key needs no transfer, but ties every later stamp to those holders.
- Logging the keys again in a signed entry would send up to 2 MB after each `collect`, as that entry is erased in its turn.
- An archive may never be in reach.

The same exchange brings back the keys of erased entries that a bad page takes. A device skips the rows of places that it has, or has erased for room. At first it skipped collected ones too. An
independent tester (a model) showed that `collect --free` on a new disk then hid keys that it had never had, and they stamped twice: `tests/bugs/records/collect_hides_erased_keys.py`.
So after a salvage, or a restart with an entry unwritten, the keys of collected stamps are all fetched again.

Holders do not pass these rows on. If both lose their disks and then the issuer does, nobody has the key, which is a part of R68.

An independent tester of this fix (a model) found four holes in its first form:

- The rows were written just after the erase, and a kill of both holders between the two lost them in 4 tries of 32. They go in the same step, unless the disk is too full for that.
- Past its limit, a new disk forgot the low places of every start, and holders the logs that were freed first. Both go by the stamps' own times.
- After a restart, a key that one holder had given was never settled by the second. A client that asks for such a key makes the device ask again.
- Their share was of the most room that the store had ever had. Once another program had filled the disk they took all of it, and stamps got one copy. They also keep to a quarter of the present room.

Another (a model) showed that they stayed on a holder that declined copies before any write failed, and that a disk which was full for seconds dropped most of them at once. A refusal starts
the sweep too, and it takes a quarter each 10 s. Those that go are lost for good, which is a part of R68: a new stamp's copy is worth more than an archived one's key.

## Test

`ErasedKeys` in `src/device/log`, and `tests/bugs/records/freed_key_after_a_new_disk.py`.

## Cost

After a lost disk, new keys wait for one exchange with a holder for each 48 erased keys.
