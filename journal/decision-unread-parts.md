# What clears an unread source

The rule: what was not read is a debt, and only evidence that all of it is here settles it. Damage in one part of a source costs no other part.

Three fixes in turn had tried to know an archive by something: its path, its root, its first source. The path let another archive clear a fault, the root let nothing
clear it, and the first source let an older backup do so. The question is not which archive it is, but whether it is at least as new.

`collect` now writes a `part` line for each volume that it could not read, with how far that archive had got, and a `settled` line when it sees the evidence. The audit and the
second verifier only match those lines, so the reasoning is in one place, and does not rest on the order of collectors' clocks.

- An archive that only `collect` added to holds what its list of sources says, and that list only grows. A copy whose list starts the same is no older. All of its
  sources, read again by their digests, will do as well.
- A gateway adds without listing anything. So each write raises a number in the file `written`. It is one unsynced write of 8 bytes for each batch.

Tried on paper, and dropped:

- Comparing what can still be read. In the tester's case only the damaged volume differed.
- The damaged file as a prefix of the whole one. In write-ahead mode SQLite's first page need not change between two states.
- A count in place of a time. If the file is lost, the count starts again, and an older backup looks newer.
- Settling by the device's own disk. It may be an old image, and a buried device has none.

A tester of the change (a model) found that an archive which was collected from the damaged one passed for a whole copy of it: it starts with the same lines, and is written later. So to copy an
archive cleared its own fault. A copy that lists that part as unread now settles nothing, and a later write counts only if no source was listed since, as the same tester also topped up an old backup with `collect`. The property test had no such copies, and now has.

A second tester (a model) found two more ways for `collect` to make an archive look newer: by making a lost volume anew, and by being killed before it listed its sources. Both came of taking "later" for
"has all". The mark now says whether only a gateway's adding lies between two states, and nothing else that is later counts. So a newer copy to which `collect` has added that device's logs settles nothing.

Cost: a cut-short copy of a gateway's archive that 0.3 kept cannot be cleared by the whole copy, as nothing shows which is newer. The remedy is a new archive.
An archive that is a source is read once more than before, to find its root.

`tests/inquiry/test_any_sources.py` tests the rule on seeded histories. On the code before, 7 of its 8 seeds fail. Of 40 further seeds, one failed, by the test's own mistake:
a copy that has lost its first line is known only by its path, and the whole one was offered at another.
