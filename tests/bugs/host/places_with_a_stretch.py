"""A blast takes the dead device whose stretch reaches its level, in any words, and none in other zones."""

import json
from pathlib import Path

from rig import BUILD, Mine, ask, eventually, require, run, text, until

PLACES = ["portal", "level 3", "east drive level 50", "level 60", "west drive level 50", "portal - level 5"]
ZONES = ["portal", "level 3", "level 50/east", "level 60", "level 50/west", "portal; level 3; level 4; level 5"]


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, gateways=[0], voters=range(4))
    for number, place in enumerate(PLACES):
        text("roster", "place", "--mine", mine.authority, f"post-{number}", place)
    mine.install(*range(6))
    mine.start(0, 1, 2, 3)
    command = (BUILD / "bin/meshtime", "--json", "--device", mine.devices[0], "mine", "--within-us", 100000, "--group")

    def verdict(zone: str) -> tuple[int, list[str]]:
        done = run(*command, "--place", zone)
        return done.returncode, sorted(each["name"] for each in json.loads(done.stdout).get("devices", []))

    until(lambda: run(*command, "post-1", "post-2").returncode == 0, "a go for the sound devices")
    require(verdict("level 3") == (1, [f"post-{number}" for number in range(6)]), "with no zones, one is left out")

    keys = [device["key"] for device in ask("roster", "show", mine.roster)["devices"]]
    sheet = folder / "devices.csv"
    sheet.write_text("key,zones\n" + "".join(f"{key},{zones}\n" for key, zones in zip(keys, ZONES)))
    text("roster", "enrol", "--mine", mine.authority, "--csv", sheet)
    mine.install(0)
    eventually(120, lambda: verdict("Level 50/East") == (0, ["post-2"]), "a dead device elsewhere stops a blast")
    require(verdict("level 50") == (1, ["post-2", "post-4"]), "a level leaves out one of its drives")
    require(verdict("level 3") == (1, ["post-1", "post-5"]), "a level leaves out the ramp")
    require(verdict("level 6")[0] == 2, "a zone that nobody is in gets a verdict")
