"""A gateway's archive is backed up. The gateway then takes a stamp that no other has, and is retired within seconds.

Right: with either kind of backup the audit says INCOMPLETE, and with the gateway's own archive SOUND.
"""

import time
from pathlib import Path

from rig import Mine, archived, ask, must, require, text, until
from rig.archives import at_another_time, noted_s
from rig.fleet import cut_cable

ENDED = 6


def case(folder: Path) -> None:
    mine = Mine(folder, 7, gateways=[0, ENDED], voters=range(4))
    own = mine.archives[ENDED]
    mine.settle()
    mine.cut(range(4), range(4, 7))
    cut_cable()
    until(lambda: noted_s(own) > 0, "its note")
    with mine.paused(ENDED):
        must("cp", "-a", own, folder / "copied")
    text("collect", folder / "collected", own)
    mine.stamp(5, "roof cracks")
    until(lambda: "roof cracks" in archived(own), "its archive")
    taken_s = time.time()
    until(lambda: noted_s(own) > taken_s, "its next note")
    mine.stop(4, 5, ENDED)
    at_another_time(f"{noted_s(own) + 2 - time.time():+.0f}", "roster", "retire", f"post-{ENDED}", "--for-good",
                    "--mine", mine.authority)
    time.sleep(35)
    mine.stamp(1, "shot")
    until(lambda: "shot" in archived(mine.archives[0]) and noted_s(mine.archives[0]) > time.time() - 10, "the upload")
    mine.stop()
    for source in (folder / "copied", folder / "collected", own):
        archive = folder / f"with-{source.name}"
        text("collect", archive, mine.archives[0], source)
        require(ask("audit", archive, "--roster", mine.roster)["sound"] == (source == own),
                f"with {source}, the audit says: {text('audit', archive, '--roster', mine.roster)}")
