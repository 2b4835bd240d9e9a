"""The spreadsheet moves a controller from level 2 to level 3. Last month's copy is then loaded again.

Right: the controller stays in level 3, whose GO must wait for it, unless --overwrite is given.
"""

from pathlib import Path

from rig import ask, require
from rig.hosts import Site, command


def case(folder: Path) -> None:
    mine = Site(folder, 4, reach=3, gateways=[0])
    keys = [device["key"] for device in ask("roster", "show", mine.roster)["devices"]]

    def load(its_zone: str, *words: str) -> list[str]:
        zones = "surface", "level-2", "level-3", its_zone
        (folder / "list.csv").write_text("key,zones\n" + "".join(f"{key},{zone}\n" for key, zone in zip(keys, zones)))
        command("roster", "enrol", "--mine", mine.authority, "--csv", folder / "list.csv", *words)
        return list(ask("roster", "show", mine.roster)["devices"][3]["zones"])

    assert load("level-2") == ["level-2"] and load("level-3") == ["level-3"]
    require(load("level-2") == ["level-3"], "the old list takes the controller out of level 3")
    require(load("level-2", "--overwrite") == ["level-2"], "the controller cannot be moved back")
    require(load("level-4") == ["level-2"], "a new zone is taken with no confirming")
    require(load("level-4", "--new-zone", "level-4") == ["level-4"], "a new zone cannot be confirmed")
