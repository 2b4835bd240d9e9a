"""What a fall may take: only the stamps of its last minute."""

from collections.abc import Collection
from pathlib import Path

from rig import Simulation, require, rows


def old_stamps_lost(scenario: str, fall_s: int, folder: Path, *more: object, may_break: Collection[str] = ()) -> int:
    run = Simulation(Path(__file__).parent / scenario, folder, *more, may_break=may_break)
    safe_before = int(run.report["start_ns"]) + (fall_s - 60) * 10**9
    old = [row for row in rows(folder / "stamps.csv") if row["issued_ns"] and int(row["issued_ns"]) < safe_before]
    assert len(old) > 1000
    lost = sum(row["recovered"] == "0" for row in old)
    told = sum(each["count"] for each in run.report["broken"] if each["kind"] == "lost_record")
    require(told <= lost or not may_break, f"{told} records are lost, of which only {lost} were old")
    return lost


def require_only_the_last_minute_lost(scenario: str, fall_s: int, folder: Path, *more: object) -> None:
    lost = old_stamps_lost(scenario, fall_s, folder, *more)
    require(not lost, f"{lost} stamps that were over a minute old are lost")
