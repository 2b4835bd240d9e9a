"""An archive is made, sealed, reconciled and bundled on exFAT, which has no hard links, modes or owners."""

from pathlib import Path

from _tunnel import collected
from rig import BUILD, archived, must, require, run


def case(folder: Path) -> None:
    elsewhere, _ = collected(folder, 80, '{at_s = 70, do = "burst", stamps_each = 2}')
    image, disk = folder / "image", folder / "disk"
    disk.mkdir()
    must("truncate", "-s", "64M", image)
    must("mkfs.exfat", image)
    must("mount", "-t", "exfat-fuse", "-o", "loop", image, disk)
    try:
        for command, *words in (("collect", folder / "mine/devices", elsewhere), ("seal",), ("reconcile",),
                                ("audit",), ("bundle", "--out", disk / "bundle")):
            done = run(BUILD / "bin/meshtime", command, disk / "archive", *words)
            require(done.returncode == 0, f"{command} fails on exFAT: {done.stderr}")
        require(run(BUILD / "bin/meshtime", "audit", disk / "bundle").returncode == 0, "its bundle does not verify")
        require(archived(disk / "archive").keys() == archived(elsewhere).keys(), "it lacks stamps")
    finally:
        run("umount", disk)
