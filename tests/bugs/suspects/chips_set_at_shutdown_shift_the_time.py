"""In a mine with `--calendar battery` and no feed, the chips have drifted 8 s from their hosts' clocks. All hosts are
shut down cleanly, set their chips as `hwclock --systohc` does, and start again.

Right: `compare` gives no gap across that which misses the true one. With CONTROL=1 the chips are not set.
"""

import signal
import time
from pathlib import Path

from rig import ask, require
from rig.chips import RATED_CHIPS
from rig.hosts import CONTROL, Site, command, fit_chip, say, timeline


def case(folder: Path) -> None:
    behind = 8
    fit_chip(lambda: time.time() - behind)
    mine, archive = Site(folder, 5, reach=4, init=RATED_CHIPS), folder / "archive"
    mine.settle()
    time.sleep(20)
    began = time.monotonic_ns()
    first, = mine.stamp(1, "fan stops")
    for daemon in mine.running.values():
        daemon.send_signal(signal.SIGINT)  # With the next, this skips the hand-over.
    mine.cut_power(signal.SIGTERM)
    behind *= CONTROL
    time.sleep(10)
    mine.settle()
    second, = mine.stamp(1, "fan starts")
    most = time.monotonic_ns() - began
    say("warnings:", mine.json(1, "status")["warnings"])
    mine.stop()
    command("collect", archive, *mine.devices, "--roster", mine.roster)
    say(command("compare", first.id, second.id, "--archive", archive).stdout)
    gap = ask("compare", first.id, second.id, "--archive", archive)
    require(int(gap["gap_least_ns"]) <= most,
            f"stamps {most / 1e9:.2f} s apart are proven {int(gap['gap_least_ns']) / 1e9:.2f} to "
            f"{int(gap['gap_most_ns']) / 1e9:.2f} s apart, on the basis {gap['basis']}. Cautions: "
            f"{[row['caution'] for row in timeline(archive)]}")
