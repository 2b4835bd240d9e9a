"""A keyed stamp with no capture is issued while the gateway is off. The power fails, its device loses its disk, and the
authority starts the new era that a default mine then needs. The client tries again before the holders are back. With
HOW=undated there is no blackout, and the first try was made before the mine had a time.

Both tries are in the archive before `events` first runs. A retry "has a `caution` too, if an earlier try has arrived
since". With CONTROL=1 both tries have times of one era.
"""

import os
import time
from pathlib import Path

from rig import require, text, until
from rig.hosts import CONTROL, Site, events, say, timeline

HOW = "" if CONTROL else os.environ.get("HOW", "era")
SENSOR = 7


def case(folder: Path) -> None:
    mine = Site(folder, 8, reach=7, gateways=[0], voters=range(4))
    archive = mine.archives[0]
    mine.cut([SENSOR], range(5))
    if HOW == "undated":
        mine.start(5, 6, SENSOR)
        time.sleep(20)
    else:
        mine.settle()
        mine.stop(0)
    first, = mine.stamp(SENSOR, "shot", keyed=True)
    happened = time.monotonic()
    assert first.copies == 3
    mine.cut_power() if HOW == "era" else mine.stop(5, 6, SENSOR)
    mine.wipe(SENSOR)
    mine.heal()
    mine.start(*{*range(5), SENSOR} - set(mine.running))
    if HOW == "era":
        time.sleep(15)
        text("roster", "new-era", "--mine", mine.authority, "--device", mine.devices[0],
             *(f"--alive=post-{number}" for number in range(5)))
    mine.settle()
    late = time.monotonic() - happened
    again, = mine.stamp(SENSOR, "shot", keyed=True)
    assert mine.client(SENSOR).wait_delivered(again.id, 120)
    mine.start(5, 6)
    until(lambda: time.sleep(2) or any(row["other_tries"] for row in timeline(archive)), "the first try")
    time.sleep(3)
    say("first:", first.id, "retry:", again.id, "timeline:",
        [(row["id"], row["in_doubt"], row["caution"]) for row in timeline(archive)])
    line, = events(archive)
    say("--news:", [(each["kind"], each["id"], each["caution"]) for each in events(archive, "--news")])
    require(line["id"] == first.id or line["caution"],
            f"`events` has the shot {late:.0f} s late, {line['status']}, with no caution")
