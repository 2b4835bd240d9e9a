"""The same as leaps_put_a_sound_neighbour_in_doubt.py, on a seed in which both leapers do accuse one neighbour."""

from pathlib import Path

from _leaps import judge


def case(folder: Path) -> None:
    judge(folder, "sim", "--seed", 1, "--keep-disks", "--threads", 1, "--quiet")
