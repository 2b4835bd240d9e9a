"""A copy of the authority's key, without the spare, tries to sign a new spare and then a new key. Whatever it
manages to sign is installed.

Right: the owner, who has both true keys, gets the mine back by `recover` or `merge`, and the copy then has no say.
With CONTROL=1 the copy only renames a device. `Spare.*` in roster_test shows that devices refuse what the command does.
"""

import shutil
import time
from pathlib import Path

from rig import ask, require
from rig.hosts import CONTROL, Site, command, say


def case(folder: Path) -> None:
    mine, spare = Site(folder, 5, reach=4, gateways=[0]), folder / "spare.key"
    (mine.authority / "spare.key").rename(spare)
    mine.settle()

    def works(*words: object) -> bool:
        done = command("roster", *words)
        say(words[0], done.returncode, done.stdout, done.stderr)
        return done.returncode == 0

    def recovers(name: str, roster: Path, key: Path) -> bool:
        (folder / name).mkdir()
        shutil.copy(roster, folder / name)
        return works("recover", "--mine", folder / name, "--spare", key)

    def has_the_mine(name: str) -> bool:
        if works("rename", "--mine", folder / name, "1", name):
            works("install", folder / name / "roster", "--device", mine.devices[0])
        time.sleep(15)
        return ask("roster", "show", mine.devices[2] / "roster")["devices"][1]["name"] == name

    copy = shutil.copytree(mine.authority, folder / "copy")
    replaced = not CONTROL and works("spare", "--out", folder / "other.key", "--mine", copy)
    assert not replaced or recovers("thief", copy / "roster", folder / "other.key")
    assert has_the_mine("thief" if replaced else "copy")
    running = mine.devices[0] / "roster"
    if recovers("owner", running, spare) and has_the_mine("owner"):
        require(not has_the_mine("copy"), "the copy still changes the mine")
        return
    assert recovers("home", mine.roster, spare)
    works("merge", "--mine", folder / "home", running, "--trust-other-key",
          *(f"--alive={number}" for number in range(5)))
    require(has_the_mine("home"), "the true keys get the mine back neither by `recover` nor by `merge`")
