"""From one spreadsheet, running devices are renamed, moved, made anchors and parked, and come back into service."""

import json
from pathlib import Path
from typing import Any

from rig import BUILD, Mine, ask, eventually, require, run, text, until


def case(folder: Path) -> None:
    mine, sheet = Mine(folder, 6, reach=5, gateways=[0], anchors=[3], voters=range(5)), folder / "devices.csv"
    keys = [device["key"] for device in ask("roster", "show", mine.roster)["devices"]]
    mine.start(*range(5))
    mine.settle()

    def view(*words: str) -> dict[str, Any]:
        done = run(BUILD / "bin/meshtime", "--json", "--device", mine.devices[0], "mine", "--within-us", 10**6, *words)
        return dict(json.loads(done.stdout))

    def load(parked: str) -> None:
        sheet.write_text(f"key,name,role,zones,parked\n{keys[1]},fan,,level-3,{parked}\n{keys[3]},,fixed,level-3,\n"
                         f"{keys[5]},spare,,,yes\n")
        done = run(BUILD / "bin/meshtime", "roster", "enrol", "--mine", mine.authority, "--csv", sheet)
        require(done.returncode == 0, f"the spreadsheet is refused: {done.stderr}")
        mine.install(0)

    records = [folder / "before", folder / "after"]
    text("--device", mine.devices[3], "stamp", mine.roster, "--out", records[0])
    until(lambda: view("post-1")["go"], "a go for a sound device")
    load("yes")
    eventually(120, lambda: view()["healthy"], "a parked device that is off, or a former anchor, raises an alarm")
    require(not view("fan")["go"] and not view("--place", "level-3")["go"], "a parked device gets a GO")
    text("roster", "rename", "--mine", mine.authority, "fan", "pump")
    text("roster", "retire", "--mine", mine.authority, "spare", "--for-good")
    load("no")
    eventually(120, lambda: view("pump", "--place", "level-3")["go"], "a device that is back in service gets no GO")

    text("roster", "role", "--mine", mine.authority, "post-2", "anchor")
    mine.install(2, 3)
    mine.stop(2)
    mine.settings[2]["anchor"] = {"socket": "feed"}
    mine.start(2)
    text("--device", mine.devices[3], "stamp", sheet, "--out", records[1])
    for record in records:
        done = run(BUILD / "bin/meshtime", "verify", record, "--roster", mine.roster)
        require(done.returncode == 0, f"a change of role spoils a record: {done}")
    mine.stop(3)
    former_anchor = mine.launch(3)
    until(lambda: former_anchor.poll() is not None or mine.answers(3), "the former anchor")
    require(mine.answers(3), "a former anchor does not start until somebody edits its configuration")
