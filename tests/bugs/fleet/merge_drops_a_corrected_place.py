"""A sensor is moved, and stamps there before the roster says so. `roster place --since` corrects that. An old backup
of the authority's folder then signs a change, and the two histories are merged from that folder.

Right (docs/roster.md): `--since` "also corrects earlier stamps", and a merge "keeps the changes of both branches".
With CONTROL=1 they are merged from the folder that made the correction.
"""

import json
import shutil
import time
from pathlib import Path

from rig import Mine, require, text, until
from rig.archives import command, own_cache, uploaded
from rig.fleet import CONTROL, change, spread


def case(folder: Path) -> None:
    own_cache(folder)
    mine = Mine(folder, 4, gateways=[0])
    mine.settle()
    change(mine, 1, "place", "post-2", "workshop")
    backup = Path(shutil.copytree(mine.authority, folder / "backup"))
    for number in range(4):
        change(mine, 1, "place", "post-1", f"{number} m in")
    spread(mine)

    def place() -> str:
        rows = map(json.loads, command("timeline", mine.archives[0], "--json").stdout.splitlines())
        return next(str(row["place"]) for row in rows if row.get("label") == "methane")

    moved_s = int(time.time())
    time.sleep(3)
    uploaded(mine, "methane")
    change(mine, 1, "place", "post-2", "face 5", "--since", f"@{moved_s}")
    spread(mine)
    uploaded(mine, "later", 3)
    assert (before := place()).startswith("face 5"), before

    text("--device", folder / "office", "roster", "rename", "post-3", "pump", "--mine", backup)
    ours, theirs = (mine.authority, backup) if CONTROL else (backup, mine.authority)
    print(text("--device", mine.devices[1], "roster", "merge", theirs / "roster", "--mine", ours))
    until(lambda: all(mine.client(each).now().era == 1 for each in mine.running) and mine.synchronized(), "the era")
    uploaded(mine, "after the merge", 3)
    require(place() == before, f"the timeline had the stamp at '{before}'. Since the merge it is at '{place()}'")
