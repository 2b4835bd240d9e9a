"""A device's disk drops out with its folder. `metrics` still gives a page, which says that the device is down."""

from pathlib import Path

from rig import BUILD, require, run


def case(folder: Path) -> None:
    page = folder / "meshtime.prom"
    done = run("sh", "-c", '"$0" --device "$1" metrics > "$2"', BUILD / "bin/meshtime", folder / "gone/device", page)
    require(done.returncode == 0 and "meshtime_up 0" in page.read_text(), f"no page replaces the last: {done.stderr}")
