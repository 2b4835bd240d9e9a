"""A device's disk drops out with its folder. `metrics` still gives a page, which says that the device is down."""

from pathlib import Path

from rig import BUILD, require, run


def case(folder: Path) -> None:
    done = run(BUILD / "bin/meshtime", "--device", folder / "unmounted/device", "metrics")
    require(done.returncode == 0 and "meshtime_up 0" in done.stdout, f"no page replaces the last: {done.stderr}")
