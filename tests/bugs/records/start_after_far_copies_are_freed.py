"""A collector frees a device that has yet to tell its far holder. The device can still start, and stamp."""

from pathlib import Path

from rig import Mine, ask, confirmed, require, text, until, within

DEVICES = 24


def case(folder: Path) -> None:
    mine = Mine(folder, DEVICES, reach=4)
    mine.settle()
    stamp, = mine.stamp(0, "copied afar")
    until(lambda: ask("--device", mine.devices[0], "get", stamp.id, "--out", folder / "got")["clear"] is not False,
          "a far copy")
    mine.cut(range(10), range(10, DEVICES))
    text("collect", confirmed(folder / "archive"), mine.devices[0], "--key", mine.collector, "--free")
    mine.stop(0)
    daemon = mine.launch(0)
    require(not within(5, lambda: daemon.poll() is not None), "the device ends as it starts")
    mine.stamp(0, "after the start")
