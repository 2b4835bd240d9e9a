"""A counter falls behind by STEP_MS, its device stamps, and the power fails at once. `guest.c` models the counter.

Another device took the moment of a shot just before. Right: the inquiry gives that stamp no false UTC, and no false
order. With CONTROL=1 the power stays on for a minute, so that the neighbours notice.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import Bridge, require
from rig.hosts import CONTROL, Guests, command, misses_by, say, timeline

STEP_MS = float(os.environ.get("STEP_MS", 100))
SIZE, SENSOR = 7, 6


def case(folder: Path) -> None:
    mine, archive = Guests(folder, SIZE, reach=SIZE - 1, anchors=range(3)), folder / "archive"
    mine.survey()
    with Bridge(mine.devices[0]), Bridge(mine.devices[1]), Bridge(mine.devices[2]):
        mine.await_anchor()
        time.sleep(45)
        firing_box = mine.client(4)
        with mine.frozen([SENSOR]):
            time.sleep(STEP_MS / 1000)
            moment = firing_box.capture()
        alarm = mine.timed_stamp(SENSOR, "gas alarm")
        shot = firing_box.stamp(meshtime.Event.of(b"shot", at=moment, label="shot"))
        time.sleep(60 if CONTROL else 0)
        mine.cut_power()
        mine.set_clocks(SENSOR)
        mine.settle()
        time.sleep(30)
        mine.stop()
    command("collect", archive, *mine.devices, "--roster", mine.roster)
    row, = (row for row in timeline(archive) if row["id"] == alarm["id"])
    say(command("verify", alarm["id"], "--archive", archive).stdout)
    say(order := command("compare", shot.id, alarm["id"], "--archive", archive).stdout)
    require(not (misses_by(alarm, "true_") and row["true_earliest_ns"] and not row["caution"]),
            f"a stamp of +-{int(row['half_width_ns'] or 0) // 1000} us has a proven UTC that is at least "
            f"{misses_by(alarm, 'true_') * 1000:.0f} ms out, with no caution. Of the shot, which came first, "
            "`compare` says " + str([line for line in order.splitlines() if line.startswith("Order")]))
