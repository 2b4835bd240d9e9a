"""The one gateway hears a gas sensor well, but an operator has pressed Ctrl-Z on a `collect` that was adding a backup
to its archive. With HOW=full, that archive's disk is full instead.

Right: the control room shows the alarm within 30 s. With CONTROL=1 neither happens.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

import meshtime
from rig import fill, must, require, text, within
from rig.hosts import COMMAND, CONTROL, Site, say

HOW = "none" if CONTROL else os.environ.get("HOW", "paused")


def pause_a_collect(mine: Site) -> None:
    archive, backup = mine.archives[0], mine.folder / "backup"
    text("collect", backup, archive)
    lock = f":{(archive / 'segments/adding.lock').stat().st_ino} "
    for _ in range(200):
        collect = subprocess.Popen([COMMAND, "collect", archive, backup], stdout=subprocess.DEVNULL)

        def has_it() -> bool:
            return any(f" {collect.pid} " in line and lock in line
                       for line in Path("/proc/locks").read_text().splitlines())

        while collect.poll() is None:
            collect.send_signal(signal.SIGSTOP)
            time.sleep(0.002)
            if has_it():
                return
            collect.send_signal(signal.SIGCONT)
            time.sleep(0.0001)
    raise AssertionError("it was never caught with the lock")


def case(folder: Path) -> None:
    mine = Site(folder, 6, reach=5, gateways=[0])
    if HOW == "full":
        must("mount", "-t", "tmpfs", "-o", "size=20m", "tmpfs", mine.archives[0].parent)
    mine.settle()
    sensor = mine.client(3)
    assert sensor.wait_delivered(mine.stamp(3, "reading")[0].id, 120)
    if HOW == "full":
        fill(mine.archives[0].parent)
        while sensor.wait_delivered(mine.stamp(3, *(os.urandom(30).hex() for _ in range(100)))[-1].id, 10):
            pass
    if HOW == "paused":
        pause_a_collect(mine)
    time.sleep(int(os.environ.get("AFTER_S", 40)))
    say("archiving:", mine.view(0)["archiving"])
    alarm = sensor.stamp(meshtime.Event.of(b"CH4 2.1%", label="gas", carry=True, urgent=True))
    began = time.monotonic()
    within(120, lambda: mine.view(0)["alarms"])
    took = time.monotonic() - began
    say("delivered:", sensor.wait_delivered(alarm.id, 1), "; copies at", mine.holders(alarm))
    require(took <= 30, f"for {took:.0f} s the gateway shows no alarm. Its findings are "
                        f"{[each['kind'] for each in mine.view(0)['findings']]}")
