"""A fall buries a gateway, whose archive alone has a stamp. A new unit replaces it. An inquiry collects the archives
of all the gateways in service, and asks for a timeline of the fall.

Right (CHANGELOG.md, 0.8.0): "After a gateway is replaced, `timeline` exits 1 until the old unit is collected or
declared lost." With CONTROL=1 the old unit was collected once, before the fall. With RELEASE=0.7 all run that release.
"""

import os
import time
from pathlib import Path

import mine as programs
from rig import Mine, archived, must, require, run, text, until
from rig.archives import noted_s, own_cache
from rig.old_release import released, use
from rig.units import CONTROL, add_spare, ask_to_join


def case(folder: Path) -> None:
    own_cache(folder)
    if "RELEASE" in os.environ:
        use(released(os.environ["RELEASE"]))
    mine, archive = Mine(folder, 7, gateways=[0, 6], voters=range(4)), folder / "all"
    unit = add_spare(mine, [1, 2, 3])
    mine.start(*range(7))
    mine.settle()
    until(lambda: noted_s(mine.archives[6]), "the old unit's note")
    if CONTROL:
        text("collect", archive, *mine.archives.values())
    mine.cut(range(4), range(4, 7))
    must("nft", "add rule ip air cuts udp dport 7624 drop")
    time.sleep(3)
    fall_s = int(time.time())
    mine.stamp(5, "roof cracks")
    mine.stamp(1, "shot")
    until(lambda: "roof cracks" in archived(mine.archives[6]) and "shot" in archived(mine.archives[0]), "the archives")
    mine.stop(4, 5, 6)
    text("--device", mine.devices[0], "roster", "admit", "--mine", mine.authority, ask_to_join(mine, unit),
         "--replaces", "post-6")
    until(lambda: mine.answers(unit) and mine.synchronized(unit), "the new unit")
    mine.stamp(unit, "afterwards")
    new, now_s = mine.devices[unit] / "archive", time.time()
    until(lambda: "afterwards" in archived(new) and noted_s(new) > now_s, "the new archive")

    text("collect", archive, mine.archives[0], new)
    done = run(programs.BUILD / "bin/meshtime", "timeline", archive,
               "--from", f"@{fall_s - 1}", "--to", f"@{fall_s + 9}")
    assert "shot" in done.stdout and "roof cracks" not in done.stdout, done
    require(done.returncode == 1,
            f"the timeline lacks a stamp of the old unit, and exits {done.returncode}: {done.stderr}")
