"""400 threads stamp at once through one client. Every stamp is issued."""

from pathlib import Path

from _batch import stamp_in_c
from rig import Mine, require


def case(folder: Path) -> None:
    mine = Mine(folder, 5)
    mine.settle()
    for _ in range(5):
        issued, _ = stamp_in_c(mine.devices[2], 400, 1)
        require(issued == 400, f"only {issued} of 400 stamps were issued")
