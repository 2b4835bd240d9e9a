"""How long before a packet arrives over a veth pair each kind of transmit timestamp is taken. Needs root."""

import ctypes
import os
import socket
import struct
import subprocess
import time

SO_TIMESTAMPING, CLONE_NEWNET = 37, 0x4000_0000
TX_SOFTWARE, RX_SOFTWARE, SOFTWARE, TX_SCHED, OPT_TSONLY = 1 << 1, 1 << 3, 1 << 4, 1 << 8, 1 << 11
KINDS = {"before sending": 0, "SCHED": TX_SCHED, "SCHED, TSONLY": TX_SCHED | OPT_TSONLY, "SND": TX_SOFTWARE}


def socket_on_new_host() -> tuple[socket.socket, str]:
    """Moves this process to a new network namespace. Gives a socket there, and the namespace's path."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise PermissionError("making a network namespace needs root")
    return socket.socket(type=socket.SOCK_DGRAM), f"/proc/{os.getpid()}/fd/{os.open('/proc/self/ns/net', os.O_RDONLY)}"


def stamp(source: socket.socket, flags: int = 0) -> int:
    items = {(level, kind): value for level, kind, value in source.recvmsg(2000, 512, flags)[1]}
    seconds, nanos = struct.unpack_from("ll", items[socket.SOL_SOCKET, SO_TIMESTAMPING])
    return int(seconds * 10**9 + nanos)


def main() -> None:
    sender, near = socket_on_new_host()
    receiver, _ = socket_on_new_host()
    subprocess.run(["sh", "-ec", f"""ip link add far type veth peer name near netns {near}
        ip address add 192.0.2.2/24 dev far; ip link set far up
        nsenter --net={near} sh -ec 'ip address add 192.0.2.1/24 dev near; ip link set near up'"""], check=True)
    receiver.bind(("192.0.2.2", 7623))
    receiver.settimeout(5)
    receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPING, SOFTWARE | RX_SOFTWARE)
    time.sleep(1)
    gaps: dict[str, list[int]] = {name: [] for name in KINDS}
    for name in list(KINDS) * 60:
        sender.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPING, SOFTWARE | KINDS[name])
        time.sleep(0.05)
        before = time.time_ns()
        sender.sendto(bytes(100), ("192.0.2.2", 7623))
        gaps[name].append(stamp(receiver) - (stamp(sender, socket.MSG_ERRQUEUE) if KINDS[name] else before))
    for name, found in gaps.items():
        print(f"{name:>16}: p10, p50, p90 in ns:", *sorted(found)[6::24])


if __name__ == "__main__":
    main()
