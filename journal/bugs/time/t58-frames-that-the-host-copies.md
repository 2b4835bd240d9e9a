# T58: A frame that the firewall copies leaves before its timestamp

Found by a reviewer of timekeeping (a model), by reading, as part of [T13](t13-four-readings.md).

## How it showed

With an nftables `dup` rule, the copy of a datagram arrived 16 µs before the kernel said that it had left. A link that uses the copy is too tight by as much.

## Cause

The firewall copies a frame before any timestamp is taken, and sends the copy first. Bridges, tunnels and queues that copy are seen by the daemon, but only an administrator may list the firewall's rules.

## Fix

The firewall sends its copy within the call that sends the frame, and anybody may read how many packets the host has sent. The daemon reads that count before and after.
Unless it rose by exactly one, the frame is timed in user space, before the call.

| cost, on a busy 32-core virtual machine | |
| --- | --- |
| Each reading of the count, twice for a beacon | 50 µs of CPU |
| A frame that leaves together with another packet | its timestamp is 28 µs earlier |
| Eight daemons that share one loopback, two runs each: median half-width | 44 and 46 µs before, 45 and 45 after |
| The same, p99 | 82 and 84 µs before, 81 and 90 after |

A host that sends tens of thousands of packets a second, or a tunnel that is counted twice, will pay the 28 µs on most frames. That was not measured.

## Copies at the interface

A tcx program, or a `dup` rule in a `netdev` table, copies at the interface, below that count. That is after the link layer's timestamp, which holds, but before the driver's. In the test the copy arrived 1 µs before that. Any wait in the queue adds to it.

With `CAP_NET_ADMIN` both can be listed. So the driver's or the card's timestamp is used only if the daemon finds no `netdev` table and no tcx program, both before and after it sends. Otherwise it uses the link layer's.

| cost | |
| --- | --- |
| The packaged service has no such right, so it never uses a driver's timestamp | about 3 µs on each link, and any wait in the host's queue: 3.4 ms under a steady upload, which is [S121](../service/s121-upload-widens-the-packaged-daemon.md) |
| Each look, twice for a beacon on each interface | 67 µs, and 132 at p99, on a busy 32-core virtual machine |

An independent tester of this fix (a model) found that it froze the daemon for as long as a firewall took to load: 1 s for a block list, and 25 s for 8,000 rules. Each look closed a socket to netfilter, which waits for that.
The socket is kept open, and a daemon without the right never opens it.

The look for tcx takes the kernel's lock on interfaces, so a beacon can wait while those are changed. A hook that comes and goes between the two looks is not seen.
The tcx test's program copies nothing: it shows that any program there ends the driver's timestamps.

| other cure | why not |
| --- | --- |
| Never use a driver's or a card's timestamp | It is sound, but ends hardware timestamps, and adds every wait in a queue to every link, for a rule that the manual forbids |
| Count each interface's packets | They are counted as they leave its queue, which may be long after the call |
| Look for the kernel's modules that copy | They may be built in, and tcx needs none |
| The receiver takes the later of two copies | The original may be lost |

## Test

`StampedSocket.NoCopyThatAFirewallMakesLeavesBeforeItsTimestamp`, `StampedSocket.NorDoesOneOverIpv6`, `StampedSocket.AFrameThatNobodyCopiesHasTheDriversTimestamp`, `StampedSocket.NoCopyThatIsMadeAtAnInterfaceLeavesBeforeItsTimestamp`,
`StampedSocket.NoFrameThatPassesATcxProgramHasTheDriversTimestamp`, `StampedSocket.NorHasThatOfAUserWhoCannotListTheHooks`, `StampedSocket.ItKeepsItsOneSocketToTheFirewallOpen`
