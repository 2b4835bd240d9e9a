"""Four devices of nine have a group, but no mine-wide time. `wait --group=false` does not say GO."""

from pathlib import Path

from mine import LOOSE_US, PATIENCE_S
from rig import BUILD, Mine, require, run, text


def case(folder: Path) -> None:
    mine = Mine(folder, 9)
    mine.start(0, 1, 2, 3)
    wait = ["--device", mine.devices[1], "wait", "--within-us", LOOSE_US]
    text(*wait, "--group", "--timeout-s", PATIENCE_S)
    done = run(BUILD / "bin/meshtime", *wait, "--group=false", "--timeout-s", 0)
    require(done.returncode != 0, "it says GO on the group's interval")
