# Faults of whole hosts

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
Gross overload still passes for a pause: 8,000 processes that started at once on five cores kept the lab's own threads waiting for over 2 s.

A host that is only somewhat overloaded looks like neither. Its devices fall behind, and its links break as their frames come from the past. So it tells the others how far it has come, and they wait.
Three loopback hosts of a tunnel with 22 vehicles fell 2 s behind together in the cold start, and then gave 150 us against the simulator's 153. Loopback has no delay, so real machines may do worse.

## Records

"Not found" is now one of two things. A record is lost only if every disk that was seen to save it was read, and no unread host has a missing or cut-short logbook. Otherwise it is reported as not checked.
