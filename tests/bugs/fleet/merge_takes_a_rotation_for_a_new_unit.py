"""A gateway's key is rotated, and its old key retired. An old backup of the authority's folder then signs a change,
and the two histories are merged from that folder. A mirror has read the gateway all along.

Right (docs/roster.md, Two histories): a merge keeps both branches' changes. No unit was replaced and no stamp is
missing, so `timeline` and `audit` exit 0. With CONTROL=1 they are merged from the folder that rotated the key.
"""

import shutil
import time
from pathlib import Path

from rig import Mine, archived, ask, require, text, until, within
from rig.archives import GATEWAY, command, own_cache
from rig.fleet import CONTROL, change, spread
from rig.surface import follow


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive = Mine(folder, 4, gateways=[0]), folder / "all"
    mine.settings[0]["gateway"]["listen"] = GATEWAY
    mine.settle()
    backup = Path(shutil.copytree(mine.authority, folder / "backup"))
    shutil.copy(mine.roster, mine.collector)
    follow(mine, archive)

    def is_whole(label: str) -> bool:
        mine.stamp(2, label)
        until(lambda: time.sleep(1) or label in archived(archive), f"the mirror to have '{label}'")
        return within(60, lambda: time.sleep(2) or command("timeline", archive).returncode == 0)

    key = ask("roster", "keygen", "--next", "--device", mine.devices[0])["key"]
    change(mine, 1, "rotate", "post-0", key)
    spread(mine)
    time.sleep(3)
    change(mine, 1, "retire", "post-0")
    spread(mine)
    mine.settle()
    assert is_whole("after the rotation")

    text("--device", folder / "office", "roster", "rename", "post-3", "pump", "--mine", backup)
    ours, theirs = (mine.authority, backup) if CONTROL else (backup, mine.authority)
    print(text("--device", mine.devices[1], "roster", "merge", theirs / "roster", "--mine", ours))
    spread(mine, authority=ours)
    until(lambda: all(mine.client(each).now().era == 1 for each in mine.running) and mine.synchronized(), "the era")
    time.sleep(45)
    if is_whole("after the merge"):
        return
    said = command("timeline", archive).stderr
    mine.stop(0)
    mine.start(0)
    mine.settle()
    time.sleep(10)
    later = "exits 0" if is_whole("after a restart") else f"says: {command('timeline', archive).stderr}"
    require(False, f"after the merge, `timeline` says: {said}Once the gateway has restarted, it {later}")
