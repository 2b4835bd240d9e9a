"""A keyed "shot" is stamped. Its device restarts on an empty disk while it is cut off, and the retry gets a second try,
with no time. After the heal that start stamps a reading, which dates it. The auditor bundles the 2 s around the shot.

Right: the shot is sound in the bundle, as it is in the archive.
CONTROL=1 bundles the whole day.
"""

import time
from pathlib import Path

from rig import Mine, require, rows, text
from rig.inquiry import CONTROL, collected, second_verifier, timeline


def case(folder: Path) -> None:
    mine, bundle = Mine(folder, 6, reach=5), folder / "bundle"
    mine.settle()
    first, = mine.stamp(5, "shot", keyed=True)
    mine.stop(5)
    mine.wipe(5)
    mine.cut([5], range(5))
    mine.start(5)
    second, = mine.stamp(5, "shot", keyed=True)
    assert second.id != first.id and first.answer.interval, (first, second)
    mine.heal()
    mine.settle()
    time.sleep(15)
    mine.stamp(5, "reading")
    archive = collected(mine)
    assert [row["in_doubt"] for row in timeline(archive)[0]] == ["0", "0"]
    text("bundle", archive, "--around", first.id, "--within-s", 86_400 if CONTROL else 2, "--out", bundle)
    row, = (each for each in rows(bundle / "timeline.csv") if each["label"] == "shot")
    require(row["in_doubt"] == "0", f"the shot is sound in the archive, and in doubt in a bundle that is "
                                    f"{second_verifier(bundle)}: {row['caution']}")
