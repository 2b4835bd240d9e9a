"""An archive on a file system that does not count its free space goes on taking records."""

from pathlib import Path

from rig import Mine, archived, eventually, must


def case(folder: Path) -> None:
    mine = Mine(folder, 3, gateways=[0])
    must("mount", "-t", "tmpfs", "-o", "size=0", "tmpfs", mine.archives[0].parent)
    mine.start()
    for label in ("first", "second"):
        mine.stamp(1, label)
        eventually(60, lambda: label in archived(mine.archives[0]), f"the {label} stamp is not archived")
