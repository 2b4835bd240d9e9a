"""A gateway cannot save a new roster. `mine --place` still counts a device that the update has put there."""

import json
from pathlib import Path

from rig import BUILD, Mine, ask, fill, require, run, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 4, gateways=[0], disks_mb={0: 8})
    text("roster", "move", "--mine", mine.authority, "post-1", "level 3")
    for name in ("post-0", "post-2", "post-3"):
        text("roster", "move", "--mine", mine.authority, name, "level 2")
    mine.install(*range(4))
    mine.start(0, 1, 2)
    fill(mine.devices[0])
    text("roster", "move", "--mine", mine.authority, "post-3", "level 3")
    mine.install(1)
    version = ask("roster", "show", mine.roster)["version"]

    def asked(*words: object) -> str:
        return run(BUILD / "bin/meshtime", "--json", "--device", mine.devices[0], *words).stdout

    until(lambda: json.loads(asked("status"))["roster_version"] == version, "the update at the gateway")
    assert ask("roster", "show", mine.devices[0] / "roster")["version"] < version
    said = json.loads(asked("mine", "--place", "level 3"))
    names = {device["name"] for device in said["devices"]}
    require(names == {"post-1", "post-3"} and not said["go"], f"the dead post-3 is left out: {said}")
