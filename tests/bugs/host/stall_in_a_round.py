"""Programs that read in turn never see `time` fall or step, though the daemon stalls in every round."""

import subprocess
import time
from pathlib import Path

import meshtime
from rig import Mine, require

READ_FOR_S = 15


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4)
    mine.settle()
    # It has steered its clock by the time that it sends its beacon.
    subprocess.Popen(["strace", "-qq", "-o", "/dev/null", "-p", str(mine.running[4].pid),
                      "-e", "inject=sendto,sendmsg:delay_exit=40ms"])
    clients = [mine.client(4), mine.client(4)]
    last: meshtime.Answer | None = None
    pairs, end = 0, time.monotonic() + READ_FOR_S
    while time.monotonic() < end:
        for client in clients:
            answer = client.now()
            if last is not None and last.time_ns is not None and answer.time_ns is not None:
                moved, counted = answer.time_ns - last.time_ns, answer.moment.counter_ns - last.moment.counter_ns
                require(abs(moved - counted) <= counted / 2000 + 2, f"time moved {moved} ns in {counted} ns")
                pairs += 1
            last = answer
    assert pairs > 10_000, "too few answers"
