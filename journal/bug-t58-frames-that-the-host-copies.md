# T58: A frame that the firewall copies leaves before its timestamp

Found by a reviewer of timekeeping (a model), by reading, as part of [T13](bug-t13-four-readings.md).

## How it showed

With an nftables `dup` rule, the copy of a datagram arrived 16 µs before the kernel said that it had left. A link that uses the copy is too tight by as much.

## Cause

The firewall copies a frame before any timestamp is taken, and sends the copy first. Bridges, tunnels and queues that copy are seen by the daemon, but only an administrator may list the firewall's rules.

## Fix

Open.

| cure | why not |
| --- | --- |
| Time every frame in user space | It is sound, but widens every link of every mine by the system call, those 16 µs among them, for a rule that the manual forbids |
| Look for the kernel's modules that copy | They may be built in |
| The receiver takes the later of two copies | The original may be lost |

## Test

`StampedSocket.DISABLED_NoCopyThatAFirewallMakesLeavesBeforeItsTimestamp`
