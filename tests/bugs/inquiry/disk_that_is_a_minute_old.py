"""A device stamps alone, and comes back on its disk of a minute before. The timeline warns of what is lost."""

from pathlib import Path

from _tunnel import collected
from rig import ask, require


def case(folder: Path) -> None:
    archive, stamps = collected(folder, 400, """
        {at_s = 100, do = "burst", devices = [9], stamps_each = 5, within_s = 100},
        {at_s = 250, do = "cut", where = ["drive@255"], for_s = 60},
        {at_s = 255, do = "burst", devices = [9], stamps_each = 5, within_s = 15},
        {at_s = 300, do = "kill", devices = [9], for_s = 20, disk = "old", disk_age_s = 60}""")
    said = ask("timeline", archive, "--csv", folder / "rows.csv")
    assert said["events"] < len(stamps)
    require(said["missing"], f"{len(stamps) - said['events']} stamps are lost with no warning")
