# The shared page

Clients read the time from two slots in `/dev/shm`, with no system call, and notice a suspend.

## Problem

A client must read the time with no system call, and must get no wrong answer when the daemon is paused or restarted,
or the host is suspended or rebooted. These choices were reasoned, not measured against each other.

## Where it lives

| option | why not |
| --- | --- |
| a file in the device's folder | The kernel writes a dirty mapped page back again and again, which wears flash. A store to it can wait on that write, so a stalled disk would stall timekeeping |
| a memfd passed over the socket | A new reader could not get it from a paused daemon |

So it is a file in `/dev/shm`, with a link to it in the folder. Anyone can make files there, and the link outlives a
reboot, so a reader takes only a file that belongs to the link's owner.

## Two slots

With a plain sequence lock, a daemon that is stopped in mid-write leaves every reader spinning. With two slots the last
complete one can always be read. Each boot makes a new file, and a reader maps it over the old one with `MAP_FIXED`,
so other threads need no lock. Sequences start at a random number, so a read that spans the swap is tried again.

## Suspend

The raw clock stops in a suspend, so a reader that ran before the daemon woke would give a tight answer that is hours
old. `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC` shows a suspend, but costs two more full clock readings on every call. The
coarse wall and monotonic clocks are only loads from memory, and their difference changes at a suspend or a step and at
nothing else. A reader compares that first, and takes the dearer test only if it differs.
