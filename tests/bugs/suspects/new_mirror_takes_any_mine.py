"""Another mine, whose roster lists our collector's public key, answers at the gateway's address when the mirror first
runs.

Right: the first example of docs/surface.md does not hand on that mine's alarm. With CONTROL=1 it also has
`--authority`.
"""

import shutil
from pathlib import Path

import meshtime
from rig import ask, require, text
from rig.hosts import CABLE, CONTROL, Site, command, events, say


def case(folder: Path) -> None:
    (folder / "ours").mkdir()
    ours, other = Site(folder / "ours", 5, reach=4, gateways=[0]), Site(folder, 5, reach=4, gateways=[0])
    listed = ask("roster", "show", ours.roster)
    text("roster", "enrol", "--mine", other.authority, listed["devices"][-1]["key"],
         "--name", "theirs", "--role", "collector")
    other.install(*range(5))
    other.settings[0]["gateway"]["listen"] = CABLE
    other.settle()
    alarm = other.client(3).stamp(meshtime.Event.of(b"CH4 9%", label="made-up gas", carry=True, urgent=True))
    assert other.client(3).wait_delivered(alarm.id, 120)
    done = ours.at(1, "mirror", folder / "at home", "--key", ours.collector, "--gateway", CABLE)
    assert done.returncode != 0 and not (folder / "at home").exists(), "this host's own roster was not heeded"
    done = command("mirror", folder / "all", "--key", ours.collector, "--gateway", CABLE,
                   *["--authority", listed["authority"]] * CONTROL)
    say(done.returncode, done.stdout, done.stderr)
    given = [(line["name"], line["label"], line["caution"]) for line in events(folder / "all") if "label" in line]
    require(not given, f"`mirror` exits {done.returncode}, and `events` gives another mine's alarm: {given}")
    alone = shutil.copytree(ours.collector, folder / "elsewhere/collector")
    done = command("mirror", folder / "unchecked", "--key", alone, "--gateway", CABLE)
    require(done.returncode == 2 and "--authority" in done.stderr and not (folder / "unchecked").exists(),
            f"with nothing to go by, it exits {done.returncode}: {done.stderr}")
