"""Jobs have used a disk. It is unmounted, and they run with a new subfolder, or for the first time with --free.

Right (docs/archive.md): they give nothing up. With CONTROL=1 they are just the jobs that ran before.
"""

from pathlib import Path

from rig import Mine, confirmed, must, require, text
from rig.archives import CONTROL, command, own_cache, uploaded
from rig.disks import real_disk


def case(folder: Path) -> None:
    own_cache(folder)
    mine, point, local = Mine(folder, 4, gateways=[0]), folder / "mnt", folder / "all"
    real_disk(point)
    mine.settle()
    uploaded(mine, "gas")
    text("collect", local, mine.archives[0])
    text("segments", "retire", local, confirmed(point / "january"), "--keep-days", 0)
    text("collect", confirmed(point / "all"), mine.archives[0], *(["--keep-days", 0] if CONTROL else []))
    text("collect", point / "all", mine.devices[2], "--key", mine.collector, *(["--free"] if CONTROL else []))
    must("umount", point)
    mine.stamp(2, "shot")
    uploaded(mine, "more gas")
    text("collect", local, mine.archives[0])
    codes = []
    for job in (("segments", "retire", local, point / ("january" if CONTROL else "february"), "--keep-days", 0),
                ("collect", point / "all", mine.archives[0], "--keep-days", 0),
                ("collect", point / "all", mine.devices[2], "--key", mine.collector, "--free")):
        done = command(*job)
        print(job, done.returncode, done.stdout, done.stderr)
        codes.append(done.returncode)
    require(all(codes), f"they exit {codes}")
