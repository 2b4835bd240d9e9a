"""Real file systems on image files."""

import os
from pathlib import Path

from rig import fill, must

MAKE = {"ext4": ("mkfs.ext4", "-q", "-b", 4096), "btrfs": ("mkfs.btrfs", "-q"), "xfs": ("mkfs.xfs", "-q")}


def real_disk(point: Path, kind: str = "ext4", size_mb: int = 320) -> Path:
    """Mounts a new file system with its maker's defaults, and gives its image."""
    image = point.with_name(point.name + ".image")
    point.mkdir(exist_ok=True)
    must("truncate", "-s", f"{size_mb}M", image)
    must(*MAKE[kind], image)
    must("mount", "-o", "loop", image, point)
    return image


def fill_for_good(point: Path) -> Path:
    """A real disk finds more room once it has written its cache out."""
    assert os.path.ismount(point)
    for _ in range(3):
        filler = fill(point)
        must("sync", "-f", point)
    return filler
