"""An alarm behind a cut is not called delivered because a collector has taken it. No control room has seen it."""

from pathlib import Path

import meshtime
from rig import Mine, archived, confirmed, eventually, require, text


def case(folder: Path) -> None:
    mine = Mine(folder, 7, gateways=[0])
    mine.settle()
    mine.cut([0], range(1, 7))
    sensor = mine.client(5)
    alarm = sensor.stamp(meshtime.Event.of(b"CH4 2.1%", label="gas", carry=True, urgent=True))
    text("collect", confirmed(folder / "laptop"), mine.devices[5], "--key", mine.collector, "--free")
    require(not sensor.wait_delivered(alarm.id, 3), "an alarm that no gateway has is called delivered")
    mine.heal()
    eventually(120, lambda: "gas" in archived(mine.archives[0]), "the alarm never reaches a gateway")
