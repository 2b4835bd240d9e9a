"""A dead device's disk is collected into a gateway's archive. Its stamps go on over the cable to the other one."""

from pathlib import Path

from rig import Mine, archived, eventually, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 6, gateways=[0, 1], voters=range(4))
    mine.cut([5], range(5))
    mine.start()
    mine.stamp(2, "first")
    until(lambda: all("first" in archived(archive) for archive in mine.archives.values()), "both archives")
    mine.stamp(5, "roof fall")
    mine.stop(5)
    text("collect", mine.archives[0], mine.devices[5])
    eventually(90, lambda: "roof fall" in archived(mine.archives[1]), "a collected stamp stays in one archive")
