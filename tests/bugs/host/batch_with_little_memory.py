"""A program with 150 MB asks for the largest batch. No event that it is told was refused is in the log."""

from pathlib import Path

from _batch import stamp_in_c
from rig import Mine, require, status


def case(folder: Path) -> None:
    mine = Mine(folder, 5)
    mine.settle()
    issued, in_doubt = stamp_in_c(mine.devices[2], 1, 16_384, "prlimit", "--as=153600000")
    logged = status(mine.devices[2])["stamps_issued"]
    require(logged <= issued + in_doubt, f"{logged - issued - in_doubt} refused events are in the log")
