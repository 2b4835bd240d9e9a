"""A gateway is retired for good, and its own archive is collected. The mine runs on. An old backup of the authority's
folder then signs a change, and the two histories are merged from that folder.

Right (docs/formats-roster.md, What a merge keeps): "Keys keep their dates", so that archive is still read to its end.
With CONTROL=1 they are merged from the folder that retired it.
"""

import shutil
import time
from pathlib import Path

from rig import Mine, archived, require, text, until
from rig.archives import command, noted_s, own_cache, verdict
from rig.fleet import CONTROL

# A gateway's note of how far it has got may be this old.
OLDEST_NOTE_S = 30


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive = Mine(folder, 6, reach=5, gateways=[0, 5], voters=range(4)), folder / "all"
    backup = Path(shutil.copytree(mine.authority, folder / "backup"))
    mine.settle()
    until(lambda: noted_s(mine.archives[5]), "the gateway's note")
    text("--device", folder / "office", "roster", "retire", "post-5", "--for-good", "--mine", mine.authority)
    mine.install(0)
    until(lambda: (mine.archives[5] / "roster").read_bytes() == mine.roster.read_bytes(), "the update")
    mine.stop(5)
    until(lambda: time.time() > noted_s(mine.archives[5]) + OLDEST_NOTE_S + 10, "its last note to be old")
    mine.stamp(1, "afterwards")
    until(lambda: "afterwards" in archived(mine.archives[0]), "the stamp")

    def timeline(roster: Path) -> tuple[int, str]:
        text("collect", archive, *mine.archives.values(), "--roster", roster)
        done = command("timeline", archive)
        return done.returncode, done.stderr

    before = timeline(mine.roster)
    assert before[0] == 0, before
    text("--device", folder / "office", "roster", "rename", "post-3", "pump", "--mine", backup)
    ours, theirs = (mine.authority, backup) if CONTROL else (backup, mine.authority)
    text("--device", mine.devices[1], "roster", "merge", theirs / "roster", "--mine", ours)
    mine.stop()
    code, said = timeline(ours / "roster")
    require(code == 0, f"both archives were read in full, and the timeline exits {code}: '{said}'. "
                       f"The audit says {verdict(command('audit', archive))}")
