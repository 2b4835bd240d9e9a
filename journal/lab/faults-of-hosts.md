# Faults of whole hosts

Hosts step their clocks forward to each other, and log a pause or partition only on evidence that it was no overload.

## The problem

On twelve machines the hosts' clocks strayed by up to 23 ms, as their offsets were measured once. The lab also knew nothing of a host that was paused or cut off, so its checker blamed the devices.
And `merge` called every record lost if it was given logbooks whose disks had not been read.

## Clocks

| option | why not, or what it gives |
| --- | --- |
| Follow the first host | Not built. It is a master, and a clock that is ahead must be slowed, which every process and outside reader would have to follow |
| Step forward to any host that is surely ahead | Chosen. A message says how far its sender had come, so it needs no round trip, cannot ratchet, and never turns time back. What is left is one message's delay |

The test restarts a host during a partition with a wall clock 0.4 s fast. After the heal the three origins are within 2 ms. Real drift between machines has not been tried.

## Pauses and partitions

The operator could list the faults, but would get their instants wrong. So each host logs a gap of 2 s in its own ticks, and 2 s of silence from any other.
A silence is a partition only while neither host was down or paused. A noticed fault excuses devices, so a false one is dangerous, and each is named in the report.
That is how one was found: a restarted host took all the time before its start for a pause.

Gross overload passed for both: 8,000 processes that started at once on five cores kept the lab's own threads waiting for over 2 s. From inside, a gap looks the same either way, so a fault now needs evidence.

| evidence | result |
| --- | --- |
| A longer gap | Not built. Any limit can be passed, and shorter real faults would be missed |
| SIGCONT, or a call that fails with EINTR | Not built. A virtual machine that is paused sees neither |
| The kernel's count of how long the thread ran or waited to run | Chosen for pauses. A frozen thread does neither. Without the count, nothing is a pause |
| Numbered messages | Not built. A partition that never heals leaves no later number |
| Each host logs when it called late, or its socket overflowed | Chosen for partitions. One needs 2 s of silence outside both hosts' lapses |

The test starves one host's lab for 8 s beside 200 busy loops. The old code logged a pause of all that time. The new code logs none, and notes that the host was too busy.
It showed a second kindness: rounds that a starved host skipped had no rows at all. They are now rows with no answer.

A host that is only somewhat overloaded looks like neither. Its devices fall behind, and its links break as their frames come from the past. So their neighbours wait: see [the ferry](ferry.md).

## A mirror of the lab's gateways

The gateways of one host shared an archive, so a mirror would have read each record about eleven times, or named most gateways as lacking. With `mirrored`, each has its own archive and the product's outlet, which `gateway_down` ends.
The consumer is judged against the lab's own table of what was archived and when. A stamp is owed once 30 s with no fault have followed that.

On three loopback hosts with 103 battery devices, the mirror's host lost power, a second was paused and a third parted, all in a burst. Of 4,631 events none was doubled or altered, and all 4,111 that were owed came.
They took 53 ms from archive to consumer at the median, and 6.4 s at p99, which includes the faults.

## Records

A power cut takes the logbook's last half second. A stamp that was archived in it then seemed never to have got clear of a fall, which was 3 stamps in one small run and 1 in another.
A host that starts again now first reads its disks and archives, and logs what the logbook lacks as of that start. So those stamps seem later than they were, and never sooner.

"Not found" is now one of two things. A record is lost only if every disk that was seen to save it was read, and no unread host has a missing or cut-short logbook. Otherwise it is reported as not checked.
