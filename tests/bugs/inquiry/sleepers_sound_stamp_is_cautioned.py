"""Nothing fails. A battery device stamps once, and the gateway goes on stamping.

Right: the timeline of the gateway's archive never says that the first may have stopped.
"""

import time
from pathlib import Path

import meshtime
from rig import eventually, require, until, within
from rig.hosts import timeline
from rig.sleepers import SEED, sleepers


def case(folder: Path) -> None:
    with sleepers(folder, 5, SEED, '[gateways]\nwhere = ["portal"]\n') as mine:
        sensor, gateway = mine.client(3), mine.client(0)
        until(lambda: all(each.now().status == meshtime.Status.SYNCHRONIZED for each in (sensor, gateway)), "a time")
        stamp = sensor.stamp(meshtime.Event.of(b"sound"))

        def cautions() -> list[bool]:
            time.sleep(2)
            gateway.stamp(meshtime.Event.of(b"later"))
            return ["may have stopped" in row["caution"] for row in timeline(folder / "mine/surface-archive")
                    if row["id"] == stamp.id]

        until(cautions, "the upload")
        was_cautioned = within(90, lambda: cautions() == [True])
        eventually(240, lambda: cautions() == [False], "the caution lasts longer than is known")
        require(not was_cautioned, "a sound stamp is cautioned for a while")
