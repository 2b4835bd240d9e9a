# Giving records up

Each of four commands that give a copy up must leave the record elsewhere, and leave word of that.

Four commands take a copy of a record away: `collect --free`, `collect --keep-days`, `mirror --relieve` and `segments retire`. Each must leave the record somewhere, and leave word of that.

## Freeing a device

In one storm, 27 of 1,554 stamps never reached `events`. A collector had freed them before their upload, so only its own archive had them.

| option | against it |
| --- | --- |
| tell the operator to collect that archive into the mirror's | It was the rule, and nothing showed when it was forgotten |
| never free what no gateway has | `--free` is there for devices that reach none |
| the device keeps the collector's signature, and erases when it needs room | More state on a small chip, and nothing that is kept there may make it erase |
| **the collector leaves them until the device is half full** | Chosen. It reads the device's own index, so the device has no new rule. A device that never reaches a gateway must now be visited twice as often |

Holders keep such copies too, as the issuer may be dead. Past half full they go, and `collect` says how many.

## Relieving a gateway

A mirror's bookmark says that it once took a segment, not that it still has it. So the gateway sends each old segment again, and the mirror reads every item back from its own disk, adding any that has rotted.
That doubles the cable's traffic and checks no signature twice. It goes by packs, since a mended segment may hold items that its order of arrival has lost.

The number of days is the gateway's setting. As an option of `mirror` alone, one stolen collector's key could have emptied every gateway from anywhere on the network.
The outlet only leaves a note, and the daemon retires, so no mirror holds a lock that a gateway needs.

A tester (a model) left a mirror off while the gateways were relieved. It made one remark, and from then on passed for the whole mine. A gateway now lists its retired places on each connection, and is *lacking* until the mirror has them all.
Recording them as awaited entries would have let a lying gateway leave a finding that nothing clears.

## What a retired segment leaves

It left a line of text with its span. Whoever edited that line could hide a time with no warning.

| option | against it |
| --- | --- |
| sign the line with the archive's key | The key is in the same folder |
| date it by the entries that are left, as a gap is | A log that is retired whole would bear on all time, and every question would exit 1 |
| keep each log's last entry in the archive | It would be shown among the events, and arrive twice |
| **keep each log's end entries in the remains, as evidence only** | Chosen. Without them, or with a bad signature, the run bears on all time |

The unsigned times are still there, by the minute, for journals and late receipts. They only add warnings, and a seal excuses an item only at a time that is warned of, so narrowing them breaks the seal.

Three rules still took what was retired for what had never been there.

| retired | was | is |
| --- | --- | --- |
| a note's landmark | a fault | The note is left out. Applying it would let an unsigned list vouch for a landmark |
| every log | a fault | awaited |
| a receipt that had come before its entry | The entry was `unwitnessed`, but not to an older catalogue | The receipt is added again. Excusing the entry by the list would let an edit hide a caution |

## A paused writer

Another program that is stopped while it adds to a gateway's archive holds up that gateway. After 10 s the gateway says so, and its devices use another.
Taking the lock away was reasoned through and not built. The sleeper may wake in the middle of its commit, under counts that have since been given out again, and a slow disk looks the same as a pause.
That would trade a delay for a way to lose a confirmed record.

## Copies, rot and power cuts

| found by reading | now |
| --- | --- |
| A copy could take the segments before a `collect` ended and `sources` after, and call a gateway read | `sources` states the count that it needs |
| A mirror removed merged files at once, under a running copy | They stay for an hour, as do any that `collect` did not write itself |
| After `segments retire`, the next `collect` took all of it again, and its events came twice | Retiring is no longer a new edition, and `events` passes over a place that an earlier segment had |
| Rot changes no date, so an audit called sound what it had not read | It reads the least lately read files again, 2 GB or enough to come round in 30 days, and says what it left |
| A question that met such rot left those events out in silence | It says so, and the next command judges the damage |

`power_cuts_in_moving_files.py` stops migrating, retiring and attaching at their syncs, renames and removals, and mounts copies of both disks with only what had reached them. It found nothing.
