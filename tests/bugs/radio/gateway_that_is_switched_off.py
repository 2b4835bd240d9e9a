"""The roster takes a gateway's role away. A device that has the update stops using it at once."""

from pathlib import Path

from rig import Mine, archived, eventually, status, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 8, gateways=[0, 7])
    mine.settle()
    until(lambda: status(mine.devices[1])["gateway"] == 0, "the nearer gateway")
    mine.stamp(1, "before")
    until(lambda: "before" in archived(mine.archives[7]), "the other archive")
    text("roster", "gateway", "--mine", mine.authority, "post-0", "--off")
    mine.install(*mine.running)
    mine.stamp(1, "after")
    eventually(90, lambda: "after" in archived(mine.archives[7]), "the stamp is in no archive")
