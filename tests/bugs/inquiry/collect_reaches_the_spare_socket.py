"""A daemon starts on a disk with no room for its socket, and serves at the spare one. `collect --free` reaches it."""

import contextlib
import itertools
import signal
from pathlib import Path

from rig import BUILD, Mine, archived, confirmed, must, require, run


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 3, disks_mb={0: 16}), folder / "archive"
    device = mine.devices[0]
    mine.start()
    mine.stamp(0, "event")
    mine.stop(0, how=signal.SIGTERM)
    must("mount", "-o", "remount,nr_inodes=64", device)
    with contextlib.suppress(OSError):
        for number in itertools.count():
            (device / f"litter{number}").touch()
    mine.start(0)
    assert not (device / "socket").exists()
    done = run(BUILD / "bin/meshtime", "collect", confirmed(archive), device, "--key", mine.collector, "--free")
    require("event" in archived(archive), f"the stamp is not collected: {done.stderr}")
