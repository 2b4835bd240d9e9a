"""A host sends a large file over a link of 10 Mbit/s, and loses no frame. Its unprivileged daemon stays tight."""

import statistics
import subprocess
import sys
import time
from pathlib import Path

from rig import Mine, must, require

# About ten packets wait in the queue at any time.
UPLOAD = """
import socket
out = socket.socket(type=socket.SOCK_DGRAM)
out.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 12_000)
while True:
    out.sendto(bytes(1200), ("10.9.0.1", 9))
"""
NOBODY = ("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups")


def on_host(number: int) -> tuple[str, str]:
    return "nsenter", f"--net=/run/netns/host{number}"


def case(folder: Path) -> None:
    folder.chmod(0o755)
    mine = Mine(folder, 5)
    must("ip", "link", "add", "air", "up", "type", "bridge", "mcast_snooping", "0")
    for number, device in enumerate(mine.devices):
        host = f"host{number}"
        must("ip", "netns", "add", host)
        must("ip", "link", "add", host, "up", "master", "air", "type", "veth", "peer", "name", "eth0", "netns", host)
        must("ip", "-n", host, "address", "add", f"10.9.0.{number + 1}/24", "dev", "eth0")
        must("ip", "-n", host, "link", "set", "eth0", "up")
        must(*on_host(number), "tc", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", "10mbit", "burst", "2k",
             "latency", "100ms")
        must("chown", "-R", "65534:65534", device)
        mine.settings[number]["radio"] = {"interfaces": ["eth0"]}
        mine.launch(number, *on_host(number), *NOBODY)
    time.sleep(3)
    mine.settle()
    time.sleep(10)
    subprocess.Popen([*on_host(4), sys.executable, "-c", UPLOAD])
    time.sleep(70)
    widths = []
    for _ in range(50):
        time.sleep(0.2)
        interval = mine.client(4).now().interval
        require(interval is not None, "the host that uploads has no time")
        widths.append(interval.half_width_ns // 1000 if interval else 0)
    outcome = f"the host that uploads is within {statistics.median_low(widths)} us"
    print(outcome)
    require(statistics.median_low(widths) <= 200, outcome)
