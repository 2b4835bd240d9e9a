"""A sealed archive is mended from itself and the disks, one of them a gateway's. The new one keeps the seal."""

from pathlib import Path

from rig import BUILD, Mine, ask, require, run, text
from segments import spoil


def case(folder: Path) -> None:
    mine, broken, mended = Mine(folder, 5, reach=4, gateways=[0]), folder / "broken", folder / "mended"
    mine.settle()
    mine.stamp(3, "roof fall")
    mine.stop()
    disks = [*mine.devices, mine.archives[0]]
    text("collect", broken, *disks)
    root = ask("seal", broken)["root"]
    spoil(broken, 3)
    run(BUILD / "bin/meshtime", "collect", mended, broken, *disks)
    done = run(BUILD / "bin/meshtime", "audit", mended, "--root", root)
    require((mended / "seals" / root).exists(), f"the seal was dropped without a word: {done.stdout}{done.stderr}")
