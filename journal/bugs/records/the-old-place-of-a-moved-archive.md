# `collect` gave records to the old place of a moved archive

Found by a tester of the operator's tools (a model).

**How it showed.** An archive moved to a new disk at the same path, and was confirmed. The host then started without that disk, and `collect --keep-days` had a gateway retire 100 stamps into a new archive under the mount point.

**Cause.** Only the giver remembered its keepers, and this one had never met the new disk. To it, the new archive had been begun again in the very place that was confirmed. A mirror has a note beside its key for this, but the other jobs had none.

**Fix.** `segments confirm` and all four jobs keep a note in the user's state folder, one for each path, and ask it first. A user with no home keeps none, and then only the givers' notes guard.

**Weighed, and not built.** Have `collect` and `retire` take no stand-ins. That needs no state, but still gives to an old copy that was left under the mount point. A note in the archive is away with its disk.

**Test.** `tests/bugs/storage/collect_gives_to_the_place_of_a_moved_archive.py`.
