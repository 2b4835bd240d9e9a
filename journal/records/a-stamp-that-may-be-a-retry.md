# A stamp that may be a retry says so

A device that cannot rule out an earlier try now signs that, and readers prove only that such an event came no later than its stamp. That closed three false verdicts with no new version of the record. A retry also waits for a holder in reach, which closed three ways to a second stamp.

## The problem

A keyed stamp with no capture has the time of its call. If the first try was lost, had not arrived, or lay in a segment whose keys nobody kept, the retry stood for the event, with a tight and wrong time and no caution.
Each fix so far had taught a reader one more place to look for the first try. None could find one that was in no archive. Only the device knows that it may have forgotten.

[An earlier decision](a-retry-key-names-an-event.md) turned a mark down, as a restored folder cannot know to set it. That is true of one case, and was no reason to leave the others.

## Where the mark goes

| option | outcome |
| --- | --- |
| a field of the stamp, in version 4 of the entry | Not built. The brief form on the air has one bit for the version, so holders of 0.6 could keep no copy in a mixed mine |
| a row in the note of keys | Not built. 17 bytes for each stamp |
| **a note of its own, with a bit for each stamp** | 3 bytes for an entry of up to eight stamps, and none on an unmarked one. Every release passes over a kind that it does not know |

The price is that a verifier of 0.6 gives such a stamp no caution, as it gave none before.

## When it is set

The first plan was "unless the device knows all, and for an hour after starting on an empty disk". Two parts of that refuse sound work:

- Every new device starts on an empty disk, so each mine's first hour would have had no order. A new key now has the file `unstarted` beside it, which the first start removes. The other way round, a file that says "has run", fails when a whole folder is lost and only the key is put back.
- A vehicle never knows all, and one entry that is lost for good would have marked a device for ever. Both now count for an hour.

A crash in that hour leaves a disk that is no longer empty, so the hour is a row on the disk. I first gave it the letter `A`, which is an excerpt's header, and `collect` then passed over a renamed store in silence. `inquiry_any_sources` caught that.

## What readers do

To put the stamp in doubt would have been a change of one line. But `verify` would then fail a record whose every field is true, and "the shot came before the alarm" is still proven. So it has a caution, an order only as the earlier event, and no gap.

## Second stamps beside a holder

Storms had 16 retries stamped again with a holder in reach, and one after a full disk. I did not replay the storms. Reading the code gave three causes, and each is now a unit test:

| cause | rule |
| --- | --- |
| The roll call allows for one missing neighbour, as each stamp has two holders. But an empty disk does not know that the other is gone | A disk that has lost entries waits for each neighbour in reach, up to 55 s from meeting it |
| A holder whose disk has stalled for 20 s says that it holds nothing, and that was believed. Three failed fetches also ended the wait | A dead disk takes nothing back. Entries that two holders, or a later entry, bear out are waited for, up to 55 s |
| A full disk cannot fetch the first try, yet could sign a second | It answers "in doubt", and signs nothing |

Alarms wait no longer than before. A log that is coming back too slowly to end in 55 s is still waited for only 12 s, so an old key can be stamped again then, with the mark. To cure that, holders would have to find entries by key, which 0.4 did and paid for with a dozen bugs.

## What is left

A disk that is put back to before a try, when no neighbour has that try any more, is the same as one that never saw it.
