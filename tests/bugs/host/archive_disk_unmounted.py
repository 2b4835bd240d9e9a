"""A gateway waits for its archive's disk, though an older archive lies under the mount point."""

from pathlib import Path

from rig import Mine, eventually, must, until


def case(folder: Path) -> None:
    mine = Mine(folder, 3, gateways=[0])
    disk, note = mine.archives[0].parent, mine.devices[0] / "archive-mount"
    mine.start(0)
    until(note.exists, "the first archive")
    mine.stop()
    must("mount", "-t", "tmpfs", "tmpfs", disk)
    note.unlink()
    mine.start(0)
    until(note.exists, "the second archive")
    mine.stop()
    must("umount", disk)
    mine.start(0)
    eventually(30, lambda: "is not mounted" in mine.log(0), "it writes under the mount point")
