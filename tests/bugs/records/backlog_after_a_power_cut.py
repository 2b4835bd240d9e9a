"""The only gateway is down, and the devices restart. `status` still counts the stamps that wait for an archive."""

from pathlib import Path

from rig import Mine, eventually, status, until


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, gateways=[0])
    mine.start()
    until(lambda: status(mine.devices[3])["gateway"] is not None, "the gateway")
    mine.stop(0)
    for number in range(20):
        mine.stamp(3, f"event {number}")
    assert status(mine.devices[3])["backlog"] >= 20
    mine.stop()
    mine.start(1, 2, 3, 4, 5)
    eventually(30, lambda: status(mine.devices[3])["backlog"] >= 20, "the backlog is not counted")
