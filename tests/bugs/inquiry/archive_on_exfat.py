"""An archive is made, sealed, reconciled and bundled on exFAT, which has no hard links, modes or owners."""

from pathlib import Path

from _other_disks import keep_an_archive_on
from rig import must, run


def case(folder: Path) -> None:
    image, disk = folder / "image", folder / "disk"
    disk.mkdir()
    must("truncate", "-s", "64M", image)
    must("mkfs.exfat", image)
    must("mount", "-t", "exfat-fuse", "-o", "loop", image, disk)
    try:
        keep_an_archive_on(disk, folder)
    finally:
        run("umount", disk)
