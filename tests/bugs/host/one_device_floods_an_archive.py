"""One device stamps more than the archive's disk can take. Another's records are still archived."""

from pathlib import Path

from rig import Mine, archived, eventually, must, until


def case(folder: Path) -> None:
    mine = Mine(folder, 3, gateways=[0])
    must("mount", "-t", "tmpfs", "-o", "size=3m", "tmpfs", mine.archives[0].parent)
    mine.settle()
    for turn in range(8):
        mine.stamp(2, *(f"{turn} {number} ".ljust(64, "x") for number in range(4000)))
    until(lambda: "wait in the mine" in mine.log(0), "the archive to refuse the flood")
    mine.stamp(1, "roof fall")
    eventually(40, lambda: "roof fall" in archived(mine.archives[0]), "the flood keeps another's stamp out")
