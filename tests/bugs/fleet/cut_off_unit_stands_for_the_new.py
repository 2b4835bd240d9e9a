"""A gateway that is cut off is taken for dead, and replaced. It runs on, and its archive is recovered.

Right: that says nothing of the new unit's archive, so a timeline of later events is incomplete until that is read.
With both, the audit says SOUND.
"""

import time
from pathlib import Path

from rig import Mine, archived, ask, require, text, until
from rig.archives import timeline
from rig.fleet import cut_cable
from rig.units import add_spare, replace

OLD = 4


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 5, reach=4, gateways=[0, OLD], voters=range(4)), folder / "all"
    unit = add_spare(mine, [1, 2, 3])
    new = mine.devices[unit] / "archive"
    mine.start(*range(5))
    mine.settle()
    until((mine.archives[OLD] / "reached").exists, "the old unit's note")
    mine.cut([OLD], range(4))
    cut_cable()
    replace(mine, OLD, unit, 0)
    until((new / "reached").exists, "the new unit's note")
    time.sleep(35)  # A running gateway's note may be that old.
    made = mine.stamp(1, "shot")[0].answer.interval
    assert made
    until(lambda: "shot" in archived(mine.archives[0]), "the upload")
    mine.stop()
    text("collect", archive, *mine.archives.values())
    code, ids, warning = timeline(archive, "--from", made.earliest_ns - 10**9, "--to", made.latest_ns)
    assert ids
    require(code == 1, "the timeline is called whole, though the new unit's archive was never read")
    require("ends before the rest" in warning, f"the timeline does not say that the new unit is unread: {warning}")
    text("collect", archive, new)
    require(ask("audit", archive)["sound"], f"with every archive: {text('audit', archive)}")
