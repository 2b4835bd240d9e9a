"""What a fall may take: only the stamps of its last minute."""

import json
from pathlib import Path

from rig import Simulation, require, rows


def require_only_the_fall_to_blame(folder: Path) -> None:
    """A backlog explains only the loss of a stamp that never got clear, with all three of its copies under the fall."""
    run = json.loads((folder / "run.json").read_text())
    buried = {device for event in run["events"] if event["action"] == "kill" for device in event["devices"]}
    stamps = {row["id"]: row for row in rows(folder / "stamps.csv")}
    for loss in run["losses"]:
        stamp = stamps[loss["id"]]
        disks = {int(stamp["device"]), *loss["holders"]}
        got_away = stamp["archived_ns"] or stamp["clear_ns"]
        require(disks <= buried and len(disks) >= 3 and not got_away and not loss["erasers"],
                f"no backlog explains the loss of {loss}, of {stamp}")


def old_stamps_lost(scenario: str, fall_s: int, folder: Path, *more: object) -> int:
    run = Simulation(Path(__file__).parent / scenario, folder, *more)
    safe_before = int(run.report["start_ns"]) + (fall_s - 60) * 10**9
    old = [row for row in rows(folder / "stamps.csv") if row["issued_ns"] and int(row["issued_ns"]) < safe_before]
    assert len(old) > 1000
    return sum(row["recovered"] == "0" for row in old)


def require_only_the_last_minute_lost(scenario: str, fall_s: int, folder: Path, *more: object) -> None:
    lost = old_stamps_lost(scenario, fall_s, folder, *more)
    require(not lost, f"{lost} stamps that were over a minute old are lost")
