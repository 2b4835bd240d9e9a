"""A mirror's disk stalls for 25 s while it stores an answer.

Right: the gateway waits for its next question, and the run ends with every record.
"""

from pathlib import Path

from _disks import a_day, mirror, mirrored, surface
from rig import archived, confirmed, require


def case(folder: Path) -> None:
    mine, archive = surface(folder, keep_days=30), folder / "all"
    mine.settle()
    mirrored(mine, archive)
    a_day(mine, "monday", 3)
    stall = ("strace", "-fo", "/dev/null", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=25s:when=1")
    code, said = mirror(mine, confirmed(archive), "--relieve", prefix=stall)
    require(code == 0 and "monday" in archived(archive), f"it exits {code}: {said}")
