"""A crowd on four lossy channels issues five stamps a second."""

from pathlib import Path

from rig import Simulation, require, require_rate, rows


def judge(mine: Simulation) -> None:
    # Later ones may still be waiting when the run ends.
    first, last = (int(mine.report["start_ns"]) + seconds * 10**9 for seconds in (150, 175))
    stamps = [row for row in rows(mine.out / "stamps.csv") if first <= int(row["true_ns"]) <= last]
    assert stamps
    missing = sum(not row["issued_ns"] for row in stamps)
    require(not missing, f"{missing} of {len(stamps)} stamps are not issued")


def case(folder: Path) -> None:
    require_rate(Path(__file__).with_name("_lossy_crowd.toml"), folder, range(1, 7), judge=judge)
