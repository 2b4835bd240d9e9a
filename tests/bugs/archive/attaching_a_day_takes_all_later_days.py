"""A device loses power on the first day. The devices are collected and freed each night, and old segments are retired.

`segments attach` of a span of the first day must not bring back the third day's segment, which has nothing of it.
The days are minutes here, and it takes seven. With CONTROL=1 nothing is retired until the third night.
"""

import time
from pathlib import Path

from rig import Mine, confirmed, require, text
from rig.archives import CONTROL, own_cache, states


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive, shelf = Mine(folder, 5), folder / "all", folder / "shelf"
    nightly = ["collect", confirmed(archive), *mine.devices, "--key", mine.collector, "--free"]
    retire = ["segments", "retire", archive, confirmed(shelf), "--keep-days", 0]
    mine.settle()
    began = int(time.time())
    mine.stamp(2, "blast")
    time.sleep(65)
    mine.stop(2)
    cut = int(time.time())
    mine.start(2)
    text(*nightly)
    # A trail rightly bears on 320 s before it is written: its age, its margin, a segment's minute, and late captures.
    time.sleep(max(0.0, cut + 330 - time.time()))
    text(*nightly)
    if not CONTROL:
        text(*retire)
    mine.stamp(1, "the third day")
    text("collect", archive, mine.devices[1], "--key", mine.collector)
    text(*retire)
    text("segments", "attach", archive, shelf, "--from", f"@{began - 2}", "--to", f"@{cut + 2}")
    require(states(archive)[-1] == "retired", f"every later segment is attached too: {states(archive)}")
