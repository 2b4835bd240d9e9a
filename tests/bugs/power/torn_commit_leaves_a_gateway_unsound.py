"""A mine's power fails while a gateway commits devices' journals to ext4, and comes back. The script steps through
the disk's flushes, and cuts at the first that leaves a journal's entry without its index.

A collector brings the journals to the other gateway, which passes them on. A run that meets no such flush passes.
Right: "Only a write that nobody was told of is lost" (docs/daemon.md), so the archive's audit finds no fault.
With CONTROL=1 the power fails between two commits.
"""

import subprocess
import time
from pathlib import Path

from rig import Mine, require, run, text, within
from rig.volatile_disks import COMMAND, CONTROL, Ext4, blackout

SIZE = 12


def case(folder: Path) -> None:
    mine = Mine(folder, SIZE, gateways=[0, 1])
    disk, archive = Ext4(mine.archives[1].parent), mine.archives[1]
    mine.settle()
    for device in mine.running:
        mine.stamp(device, "reading")
    time.sleep(25)

    def faults(of: Path) -> list[str]:
        return [line for line in run(COMMAND, "audit", of).stdout.splitlines() if line.startswith("FAULT")]

    def run_to_the_cut() -> None:
        visit, visits, flushes, end = None, 0, 0, time.monotonic() + (20 if CONTROL else 200)
        disk.hold("image:*")
        while time.monotonic() < end:
            if visit is None or visit.poll() is not None:
                visits += 1
                visit = subprocess.Popen(["sh", "-c", '"$@" >/dev/null; sleep 1', "-", COMMAND, "collect",
                                          mine.archives[0], mine.devices[visits % SIZE], "--key", mine.collector])
            time.sleep(0.005)
            if disk.hits():
                flushes += 1
                with disk.after_a_cut() as copy:
                    if not CONTROL and any("index of trails" in each for each in faults(copy / "archive")):
                        return print("the cut is at flush", flushes)
                disk.release(again=1)
        disk.release()
        time.sleep(10)

    run_to_the_cut()
    blackout(mine, [disk], "all")
    mine.start()
    within(120, lambda: time.sleep(5) or not faults(archive))
    text("segments", "mend", archive)
    require(not faults(archive), f"`timeline` exits {run(COMMAND, 'timeline', archive).returncode}: {faults(archive)}")
