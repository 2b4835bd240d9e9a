"""A fall buries a gateway, whose archive alone has a stamp. A new unit replaces it, and the mine runs on. An old backup
of the authority's folder then signs a change, and the two histories are merged from that folder.

Right (docs/upgrading.md): the buried archive was never read, so a timeline of the fall still exits 1.
With CONTROL=1 they are merged from the folder that replaced the unit.
"""

import shutil
import time
from collections.abc import Callable
from pathlib import Path

from rig import Mine, archived, must, require, text, until
from rig.archives import GATEWAY, command, own_cache, verdict
from rig.fleet import CONTROL
from rig.surface import follow
from rig.units import add_spare, ask_to_join

RUNS_ON_S = 190


def case(folder: Path, beforehand: Callable[[Mine], None] = lambda mine: None) -> None:
    own_cache(folder)
    mine, archive = Mine(folder, 7, gateways=[0, 6], voters=range(4)), folder / "all"
    unit = add_spare(mine, [1, 2, 3])
    mine.settings[unit]["gateway"] = {"listen": "127.0.2.20", "peers": [GATEWAY]}
    mine.start(*range(7))
    mine.settle()
    backup = Path(shutil.copytree(mine.authority, folder / "backup"))
    shutil.copy(mine.roster, mine.collector)
    follow(mine, archive)
    beforehand(mine)
    mine.stamp(5, "calm")
    until(lambda: time.sleep(1) or "calm" in archived(archive) and command("timeline", archive).returncode == 0,
          "the mirror")
    time.sleep(20)
    mine.cut(range(4), range(4, 7))
    must("nft", "add rule ip air cuts ip saddr 127.0.2.7 drop; add rule ip air cuts ip daddr 127.0.2.7 drop")
    time.sleep(5)
    fall_s = int(time.time())
    mine.stamp(5, "roof cracks")
    until(lambda: "roof cracks" in archived(mine.archives[6]), "the buried archive")
    mine.stop(4, 5, 6)
    text("--device", mine.devices[0], "roster", "admit", "--mine", mine.authority, ask_to_join(mine, unit),
         "--replaces", "post-6")
    until(lambda: mine.answers(unit) and mine.synchronized(unit), "the new unit")
    mine.stamp(1, "afterwards")
    time.sleep(RUNS_ON_S)

    def of_the_fall() -> tuple[int, str]:
        done = command("timeline", archive, "--from", f"@{fall_s - 1}", "--to", f"@{fall_s + 3}")
        return done.returncode, done.stderr

    assert of_the_fall()[0] == 1
    text("--device", folder / "office", "roster", "rename", "post-3", "pump", "--mine", backup)
    ours, theirs = (mine.authority, backup) if CONTROL else (backup, mine.authority)
    print(text("--device", mine.devices[1], "roster", "merge", theirs / "roster", "--mine", ours))
    until(lambda: all(mine.client(each).now().era == 1 for each in mine.running) and mine.synchronized(), "the era")
    time.sleep(10)
    code, said = of_the_fall()
    mine.stop(unit)
    mine.start(unit)
    mine.settle()
    mine.stamp(1, "after the merge")
    until(lambda: time.sleep(1) or "after the merge" in archived(archive), "the mirror")
    time.sleep(40)
    require(code == 1 and "missing gateway" in said,
            f"a timeline of the fall lacks a stamp, and exits {code}: '{said}'. Once the new unit has restarted, it "
            f"exits {of_the_fall()[0]}, and the audit says {verdict(command('audit', archive))}")
