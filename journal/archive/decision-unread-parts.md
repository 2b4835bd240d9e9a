# What clears an unread source

A failed reading stayed a fault until the archive held all that it might have missed.

**Status:** Replaced by [signed heads](signed-heads.md).

The rule: a failed reading says what it may have missed, as places in logs. It stays a fault until the archive holds all of them. No date, path, device number or likeness between sources decides.

Six fixes in turn had tried to tell whether a later source was the same as the failed one, and no older: by its path, its root, its first source, a mark in a file `written`, the lines listed since, and
the collectors' dates. Each of three testers (models) broke the latest, with a backup, a copy of a copy, a remade volume, a killed `collect` or a new disk. The question was wrong. What matters is what the archive now holds.

- A running device or a sound disk lists its logs before the reading can fail.
- A damaged volume cannot say what it held, so an archive keeps that apart, in `contents/N`. A volume that is restored with its list clears nothing, as the list was copied into the fault.
  One that is restored without it shows as a `lost tail`.
- A log of stamps needs only its last entry, as the audit names any gap. A device erases its own journal from the start, so that needs only a reading of its own disk that goes as far.
- Where nothing tells what a source held, only its very bytes, read in full, clear it. Otherwise the fault says to start a new archive.

A list is marked as incomplete, with a sync, before each commit, and written after it. So a kill or a power cut can leave it unknown, but never too short. An unknown list is made again at the next write.

A tester of the change (a model) still got a list that was too short, in two ways: by copying a running gateway's archive in the order of its names, and by adding to one with version 0.3.
So the list is also kept beside the volume, where it is copied just after it. It names the size and date of the volume's file, so that the next write makes it whole. And no list is trusted once `sources` has lines that no program of this version wrote.

A damaged store with no list is bounded by its keys, as its table and its index each name every row. Without that, one bad sector on any device would leave every archive that read it unsound for good.

Tried on paper, and dropped:

- A random name for each write, kept inside the volume and outside. It is exact for receipts too, but only a copy of the same archive could clear a fault, and not the devices or the other gateway. It adds a row to each commit.
- Writing the list before the commit. A commit that fails on a full disk would leave a debt that no copy can pay.
- Counts of receipts. A retry after a kill counts twice, and sets of places do not.
- Every run of receipts. The list is rewritten at each commit, so its size must not grow with the log. It keeps 64 runs for each holder and log.

Costs: one more sync, and two small writes, for each commit that adds to a volume, and one reading of each volume of an earlier release at its first write. A damaged volume of version 0.3, which has no list, cannot be cleared by a whole copy,
and a device that 0.3 failed to read cannot be cleared by this version. Nothing tells those from an older backup or a new disk.

To collect `examples/accident.toml` into a new archive takes 1,368 syncs for 1,129, and 1.5 to 1.9 s for 1.3 to 1.6 s, in three runs on a loaded machine. A gateway's rate was not measured.

`tests/inquiry/test_unread.py` tests the rule on seeded histories. On the code before, with its first form, 15 of 20 seeds fail: one is SOUND with a stamp absent, nine stay NOT SOUND after whole readings, and five name no cure.
The test itself was wrong twice: it forgot that a disk which tops up a copy is owed too, and took the gaps in a holder's copies for faults of the rule.
