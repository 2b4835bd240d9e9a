"""A device's folder, or an archive, is on something that will not outlast a reboot.

Right: each is refused, unless this is a trial, and then `--check` warns. An overlay on a disk is as good as that disk.
"""

import os
import shutil
from pathlib import Path

from rig import BUILD, Mine, must, require, run
from rig.archives import COMMAND
from rig.disks import real_disk


def case(folder: Path) -> None:
    mine = Mine(folder, 4)
    mine.settle()
    mine.stop()
    places = {name: folder / name for name in ("tmpfs", "ramfs", "overlay", "deep-overlay", "disk", "disk-overlay",
                                               "image-overlay", "deleted")}
    for place in places.values():
        place.mkdir()
    for kind in ("tmpfs", "ramfs"):
        must("mount", "-t", kind, kind, places[kind])
    real_disk(places["disk"])
    places["image"] = places["tmpfs"] / "image"
    real_disk(places["image"], size_mb=32)
    places["btrfs"] = places["tmpfs"] / "btrfs"
    real_disk(places["btrfs"], "btrfs")
    real_disk(places["deleted"], size_mb=32).unlink()
    for overlay, upper in (("overlay", "tmpfs"), ("deep-overlay", "ramfs"), ("disk-overlay", "disk"),
                           ("image-overlay", "image")):
        layers = [places[upper] / each for each in ("upper", "work")]
        for each in layers:
            each.mkdir()
        must("mount", "-t", "overlay", "-o", f"lowerdir={mine.authority},upperdir={layers[0]},workdir={layers[1]}",
             "overlay", places[overlay])
    settings = mine.devices[0].with_suffix(".toml").read_text()
    for name, place in places.items():
        # A host whose temporary folder is itself in memory has no disk to offer.
        lasts = name.startswith("disk") and must("stat", "-fc%T", folder).strip() != "tmpfs"
        shutil.copytree(mine.devices[0], place / "device", ignore=shutil.ignore_patterns("socket", "page"))
        (folder / "moved.toml").write_text(settings.replace(str(mine.devices[0]), str(place / "device")))
        for trial in ("0", "1"):
            os.environ["MESHTIME_TRIAL"] = trial
            check = run(BUILD / "bin/meshtimed", "--config", folder / "moved.toml", "--check")
            collect = run(COMMAND, "collect", place / "archive", mine.devices[0])
            code = 0 if lasts or trial == "1" else 2
            require(check.returncode == collect.returncode == code and ("memory" in check.stderr) != lasts,
                    f"on {name}, with MESHTIME_TRIAL={trial}: {check}, {collect}")
