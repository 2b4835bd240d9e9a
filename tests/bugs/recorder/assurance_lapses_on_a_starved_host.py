"""`wait` assures a bound. Busy programs then crowd the core of the daemon, which runs on at low priority.

Right: the bound "is proven to stay within the limit, if this device keeps running" (docs/cli.md), also in the library.
With CONTROL=1 there are no busy programs.
"""

import contextlib
import os
import random
import subprocess
import time
from pathlib import Path

from rig import Mine, require, until

from rig.asking import said

DEVICE, LIMIT_US, ASSURED_NS, BUSY = 3, 2000, 20 * 10**9, 24


def confine(mine: Mine, cores: set[int]) -> None:
    for thread in Path(f"/proc/{mine.running[DEVICE].pid}/task").iterdir():
        os.sched_setaffinity(int(thread.name), cores)
        os.setpriority(os.PRIO_PROCESS, int(thread.name), 19)


def case(folder: Path) -> None:
    mine = Mine(folder, 8)
    mine.settle()
    client, core = mine.client(DEVICE), random.choice(list(os.sched_getaffinity(0)))
    confine(mine, {core})
    go: dict[str, str] = {}
    until(lambda: go.update(said(mine, DEVICE, "wait", "--within-us", LIMIT_US))
          or int(go["assured_ns"] or 0) >= ASSURED_NS, "an assurance")
    assured, lapses, reads = int(go["assured_ns"]), [], 0
    with contextlib.ExitStack() as stack:
        for _ in range(0 if os.environ.get("CONTROL") else BUSY):
            stack.callback(subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]).kill)
        while (after := (now := client.now()).moment.counter_ns - int(go["counter_ns"])) < assured:
            reads += 1
            if not now.interval or now.interval.half_width_ns > LIMIT_US * 1000:
                lapses.append(f"{now} after {after / 1e9:.1f} s")
            time.sleep(0.02)
    confine(mine, os.sched_getaffinity(0))
    last: dict[str, str] = {}
    until(lambda: last.update(said(mine, DEVICE, "status")) or "boot" in last, "the starved daemon's answer")
    assert last["boot"] == go["boot"]
    require(not lapses, f"within an assurance of {LIMIT_US} us for {assured // 10**9} s, {len(lapses)} of {reads} "
                        f"answers were wider or had no time, first {lapses[:1]}")
