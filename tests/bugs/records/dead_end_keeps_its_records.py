"""A dead end behind a gateway that cannot keep up still gets its stamps out, and a later fall takes none."""

from pathlib import Path

from rig import Simulation, require, require_rate, rows


def require_none_lost(mine: Simulation) -> None:
    lost = sum(row["recovered"] == "0" for row in rows(mine.out / "stamps.csv") if row["issued_ns"])
    require(not lost, f"{lost} stamps that were over two minutes old are lost")


def case(folder: Path) -> None:
    require_rate(Path(__file__).parent / "_dead_end.toml", folder, range(9001, 9005), judge=require_none_lost)
