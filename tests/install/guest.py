#!/usr/bin/python3 -u
"""Runs inside the machine that under-systemd emulates: the shipped unit, chrony, a bond, and a steered clock."""

import ctypes
import json
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

FOLDERS = ["/var/lib/meshtime", "/trial/1", "/trial/2"]
ADJ_OFFSET, ADJ_FREQUENCY, ADJ_STATUS, ADJ_TIMECONST, ADJ_NANO, ADJ_TICK = 0x1, 0x2, 0x10, 0x20, 0x2000, 0x4000


def sh(commands: str) -> str:
    return subprocess.run(["sh", "-ec", commands], stdout=subprocess.PIPE, text=True, check=True).stdout.strip()


def status(folder: str, command: str = "status") -> Any:
    return json.loads(sh(f"meshtime --json --device {folder} {command} || true"))


def until(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + 180
    while not condition():
        assert time.monotonic() < deadline, f"never: {what}\n" + sh("journalctl -n 40 -u meshtimed -u chrony")
        time.sleep(1)
    print("ok:", what)


def steer(offset_ns: int, freq_ppm: int, tick: int) -> None:
    modes = ADJ_OFFSET | ADJ_FREQUENCY | ADJ_STATUS | ADJ_TIMECONST | ADJ_NANO | ADJ_TICK
    timex = (ctypes.c_long * 26)(modes, offset_ns, freq_ppm << 16, 0, 0, offset_ns != 0, 2, 0, 0, 0, 0, tick)
    assert ctypes.CDLL(None).adjtimex(timex) >= 0


def start_mine() -> None:
    """Device 0 is the service, on a VLAN of a bond that sends each frame twice."""
    sh("dpkg -i /trial/meshtime.deb; cd /trial; meshtime roster init --mine mine --tolerated-faults 0\n"
       "ip link add both type bond mode broadcast")
    for number, folder in enumerate(FOLDERS):
        sh(f"meshtime roster enrol --mine /trial/mine $(meshtime --device {folder} roster keygen)")
        if number:
            sh(f"ip netns add n{number}; ip link add p{number} type veth peer name wire netns n{number}\n"
               f"ip link set p{number} master both; ip -n n{number} link set wire up\n"
               f"ip -n n{number} link add radio link wire type vlan id 7; ip -n n{number} link set radio up")
    sh("meshtime roster seal --mine /trial/mine; ip link set both up\n"
       "ip link add radio link both type vlan id 7; ip link set radio up\n"
       "ip link add side netns n1 type veth peer name side netns n2\n"
       "ip -n n1 link set side up; ip -n n2 link set side up\n"
       "tc qdisc add dev p2 root netem delay 30ms")
    for number, folder in enumerate(FOLDERS):
        if number:
            sh(f"meshtime --device {folder} roster install /trial/mine/roster")
            Path(f"{folder}.toml").write_text(f'folder = "{folder}"\n[radio]\ninterfaces = ["radio", "side"]')
            sh(f"systemd-run -p NetworkNamespacePath=/run/netns/n{number} meshtimed --config {folder}.toml")
    sh("""sed -i -E 's/^# (interfaces|.chrony|utc_socket|mesh_socket)/\\1/; s/eth0/radio/' /etc/meshtime/meshtimed.toml
          cp /usr/share/meshtime/chrony.conf /etc/chrony/conf.d/meshtime.conf
          install -D -t /etc/systemd/system/chrony.service.d -m 644 /usr/share/meshtime/chrony-sockets.conf
          systemctl daemon-reload; systemctl restart chrony""")
    authority = json.loads(sh("meshtime --json roster show /trial/mine/roster"))["authority"]
    print(sh(f"meshtime join --authority {authority} --wait; systemctl is-enabled meshtimed"))


def main() -> None:
    if "systemd.run=/trial/guest.py" not in Path("/proc/cmdline").read_text():
        sys.exit("this steers the clock, so it runs only in the machine that under-systemd emulates")
    start_mine()
    until(lambda: all(status(folder).get("time_ns") for folder in FOLDERS), "the service has a time")
    until(lambda: "MESH" in sh("chronyc tracking"), "chrony follows it")
    assert "adjtimex" not in sh("journalctl -u meshtimed"), "the unit must let adjtimex be read"
    assert "started as boot" in sh("journalctl -u meshtimed -p info..info")

    for name, offset_ns, freq_ppm, tick in (("not steered", 0, 0, 10_000), ("8% fast", 0, 333, 10_830),
                                            ("10% slow", 0, -500, 9_000), ("in the loop", 20_000_000, 0, 10_000)):
        steer(offset_ns, freq_ppm, tick)
        print(f"{name}:", sh("/trial/bench_timestamps"))
    assert [status(folder, "neighbours")["flags"] for folder in FOLDERS] == [[], [], []]

    sh("ip link del radio")
    until(lambda: "interface radio" in sh("journalctl -u meshtimed -p warning..warning"), "a warning has its priority")
    assert sh("systemctl show -P NRestarts meshtimed") == "0"
    sh("systemctl kill --signal STOP meshtimed")
    until(lambda: sh("systemctl show -P NRestarts meshtimed") == "1", "the watchdog restarts a hung daemon")
    print("every check passed")


if __name__ == "__main__":
    main()
