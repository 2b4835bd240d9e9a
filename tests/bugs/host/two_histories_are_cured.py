"""The roster forks in a mine with a gateway on each side, and the steps of docs/roster.md are followed.

Nothing then waits or stops a blast, and every stamp of both sides verifies in an archive.
"""

import json
import shutil
from pathlib import Path
from typing import Any

from rig import BUILD, Mine, archived, eventually, require, run, status, text, until, within

KEPT, OTHERS = (0, 1, 2, 3), (4, 5, 6)


def case(folder: Path) -> None:
    mine, other = Mine(folder, 7, reach=6, gateways=[0, 6]), folder / "other"
    other_roster = shutil.copytree(mine.authority, folder / "lost") / "roster"
    mine.settle()
    ids = {f"before {each}": mine.stamp(each, f"before {each}")[0].id for each in mine.running}

    mine.cut(KEPT, OTHERS)
    text("roster", "place", "--mine", other_roster.parent, "post-5", "face")
    text("roster", "revoke", "--mine", other_roster.parent, "collector")
    text("roster", "install", other_roster, "--device", mine.devices[5])
    text("roster", "place", "--mine", mine.authority, "post-1", "portal")
    mine.install(0)
    until(lambda: [status(each)["roster_version"] for each in mine.devices] == [2] * 4 + [3] * 3, "two histories")
    mine.heal()
    mine.settle()
    ids |= {f"apart {each}": mine.stamp(each, f"apart {each}")[0].id for each in mine.running}

    def view(*names: str) -> dict[str, Any]:
        said = run(BUILD / "bin/meshtime", "--json", "--device", mine.devices[0], "mine", "--within-us", 1_000_000,
                   *names)
        return dict(json.loads(said.stdout))

    eventually(120, lambda: "forked_roster" in str(view()), "the gateway does not name the fork")
    for number in OTHERS:
        device, aside = mine.devices[number], folder / f"aside{number}"
        mine.stop(number)
        run(BUILD / "bin/meshtime", "collect", other, device, "--roster", other_roster)
        aside.mkdir()
        for file in (device / "roster", device / "newest-row", *device.glob("store.db*")):
            shutil.move(file, aside)
        if number in mine.archives:
            run(BUILD / "bin/meshtime", "collect", other, shutil.move(mine.archives[number], aside))
        mine.install(number)
        mine.start(number)
        eventually(120, lambda: mine.synchronized(number), f"device {number} has no time on its new side")
    text("roster", "revoke", "--mine", mine.authority, "collector")
    mine.install(0)
    until(lambda: all(status(each)["roster_version"] == 3 for each in mine.devices), "one history")
    ids |= {f"after {each}": mine.stamp(each, f"after {each}")[0].id for each in mine.running}

    theirs = {f"apart {each}" for each in OTHERS}
    for archive in mine.archives.values():
        eventually(240, lambda: set(ids) - theirs <= set(archived(archive)), f"{archive} lacks stamps of its side")
    for label, stamp in ids.items():
        done = run(BUILD / "bin/meshtime", "--json", "verify", stamp, "--archive",
                   other if label in theirs else mine.archives[0])
        require(done.returncode == 0 and not json.loads(done.stdout)["in_doubt"], f"{label}: {done}")

    def troubles() -> list[str]:
        said = view()
        # That is remembered for longer than a test may take.
        found = [each["what"] for each in said["findings"] if "in the last 20 minutes" not in each["what"]]
        return found + [f"{each['name']} has a backlog" for each in said["devices"] if each["backlog"] != 0]

    require(within(240, lambda: not troubles()), f"the mine is not healed: {troubles()}")
    require(view(*(f"post-{each}" for each in mine.running))["go"], "a blast still gets no GO")
