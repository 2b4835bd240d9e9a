"""A keyed stamp with no capture is issued while the gateway is out of reach. Its device gets an empty disk, and the
client tries again while both holders are off. They then come back.

Right: `events` gives the event its first time, or a caution. With CONTROL=1 the holders stay on.
"""

import time
from pathlib import Path

from rig import require, until, within
from rig.hosts import CONTROL, Site, events, say, timeline

SENSOR = 7


def case(folder: Path, reads_early: bool = False) -> None:
    mine = Site(folder, 8, reach=7, gateways=[0], voters=range(4))
    archive = mine.archives[0]
    mine.cut([SENSOR], range(5))
    mine.settle()
    mine.stop(0)
    first, = mine.stamp(SENSOR, "shot", keyed=True)
    mine.stop(SENSOR, *(() if CONTROL else (5, 6)))
    mine.wipe(SENSOR)
    mine.heal()
    mine.start(0, SENSOR)
    mine.settle()
    again, = mine.stamp(SENSOR, "shot", keyed=True)
    until(lambda: time.sleep(1) or events(archive), "the upload")
    early = events(archive)
    say("before the holders are back:", [(row["id"], row["caution"]) for row in timeline(archive)])
    if not CONTROL:
        mine.start(5, 6)
    within(150, lambda: time.sleep(2) or timeline(archive)[0]["id"] == first.id)
    say("first:", first.id, "retry:", again.id, "timeline:", [row["id"] for row in timeline(archive)],
        "--news:", [(line["kind"], line["id"]) for line in events(archive, "--news")])
    line, = early if reads_early else events(archive)
    assert first.answer.interval
    late = (int(line["earliest_ns"]) - first.answer.interval.latest_ns) / 1e9
    require(late <= 0 or line["caution"], f"`events` has the shot {late:.1f} s late, with no caution")
