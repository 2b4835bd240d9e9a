"""Of two gateways on a cable, the nearer has a collector's key. The other's archive gets the stamps too."""

from pathlib import Path

from rig import Mine, archived, eventually, status, until


def case(folder: Path) -> None:
    mine = Mine(folder, 8, gateways=[0, 7])
    mine.settings[0]["gateway"]["collector_key"] = str(mine.collector / "key")
    mine.settle()
    until(lambda: status(mine.devices[1])["gateway"] == 0, "the nearer gateway")
    mine.stamp(1, "event")
    until(lambda: "event" in archived(mine.archives[0]), "the first archive")
    eventually(60, lambda: "event" in archived(mine.archives[7]), "the second archive lacks the stamp")
