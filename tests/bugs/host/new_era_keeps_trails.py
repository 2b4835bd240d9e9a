"""A new era follows two stamps by seconds. Both can still be traced."""

import signal
import time
from pathlib import Path

from _trails import just_before_a_trail
from rig import BUILD, Mine, require, run, text, until


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 7), folder / "archive"
    mine.settle()
    time.sleep(5)
    just_before_a_trail(mine)
    stamps = [*mine.stamp(0, "first"), *mine.stamp(6, "second")]
    time.sleep(4)
    text("roster", "new-era", "--mine", mine.authority, "--device", mine.devices[3])
    until(lambda: all(mine.client(number).now().era == 1 for number in mine.running), "the new era")
    for daemon in mine.running.values():
        daemon.terminate()
    time.sleep(0.3)
    mine.stop(how=signal.SIGTERM)
    text("collect", archive, *mine.devices, "--roster", mine.roster)
    for stamp in stamps:
        done = run(BUILD / "bin/meshtime", "trace", stamp.id, "--archive", archive)
        require(done.returncode == 0, f"a stamp cannot be traced: {done.stdout}")
