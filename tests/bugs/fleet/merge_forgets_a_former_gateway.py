"""A device is a gateway for a while, and its archive alone has a stamp. An old backup of the authority's folder then
signs a change, and the two histories are merged from that folder.

Right (docs/formats-inquiry.md, Findings): the former gateway's archive was never read, so it is still missed.
With CONTROL=1 they are merged from the folder that made it a gateway.
"""

import shutil
from pathlib import Path

from rig import Mine, archived, require, text, until
from rig.archives import command, own_cache, verdict
from rig.fleet import CONTROL


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive, far = Mine(folder, 8, reach=7, gateways=[0], voters=range(4)), folder / "all", folder / "far"
    backup = Path(shutil.copytree(mine.authority, folder / "backup"))
    text("roster", "gateway", "post-7", "--mine", mine.authority)
    mine.install(*range(8))
    mine.settings[7]["gateway"] = {"archive": str(far)}
    mine.settle()
    mine.cut(range(4), range(4, 8))
    mine.stamp(5, "roof cracks")
    until(lambda: "roof cracks" in archived(far), "the far archive")
    mine.stop(4, 5, 6, 7)
    mine.stamp(1, "afterwards")
    until(lambda: "afterwards" in archived(mine.archives[0]), "the near archive")
    text("roster", "gateway", "post-7", "--off", "--mine", mine.authority)
    mine.install(0)
    text("collect", archive, mine.archives[0], "--roster", mine.roster)
    assert "missing gateway" in command("timeline", archive).stderr

    text("--device", folder / "office", "roster", "rename", "post-3", "pump", "--mine", backup)
    ours, theirs = (mine.authority, backup) if CONTROL else (backup, mine.authority)
    text("--device", mine.devices[1], "roster", "merge", theirs / "roster", "--mine", ours)
    mine.stop()
    text("collect", archive, mine.archives[0], "--roster", ours / "roster")
    after = command("timeline", archive)
    assert "roof cracks" not in after.stdout
    require("missing gateway" in after.stderr,
            f"the archive lacks a stamp, and misses no gateway. The audit says {verdict(command('audit', archive))}")
