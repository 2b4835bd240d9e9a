"""A fall near a gateway that cannot keep up takes only the stamps of its last minute, even at a dead end."""

import json
from pathlib import Path

from rig import require, rows

from _falls import old_stamps_lost

MOST_LOST = 1200  # By the open bug.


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


def case(folder: Path) -> None:
    lost = old_stamps_lost("_busy_gateway_and_dead_end.toml", 500, folder, "--set", "load.stamps_per_s=10")
    require_only_the_fall_to_blame(folder)
    require(lost <= MOST_LOST, f"the fall takes {lost} old stamps, which is more than is known")
    require(not lost, f"{lost} stamps that were over a minute old are lost")
