"""A gateway's outlet waits for a disk that does not answer, where no signal can end it. The daemon is told to stop.

Right: it stops.
"""

import contextlib
import signal
import subprocess
from pathlib import Path

from _disks import a_day, surface
from rig import confirmed, must, require, until, within
from rig.disks import real_disk
from rig.surface import mirror_words


def hangs(outlet: str) -> bool:
    for each in Path("/proc", outlet, "task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # That thread has just ended.
            if " D " in (each / "stat").read_text():
                return True
    return False


def case(folder: Path) -> None:
    mine = surface(folder, keep_days=0)
    disk = mine.archives[0].parent
    real_disk(disk, size_mb=64)
    mine.settle()
    a_day(mine, "monday", 3)
    daemon = mine.running[0]
    outlet, = Path(f"/proc/{daemon.pid}/task/{daemon.pid}/children").read_text().split()
    must("fsfreeze", "--freeze", disk)
    try:
        subprocess.Popen([*mirror_words(mine, confirmed(folder / "all")), "--relieve"], stdout=subprocess.DEVNULL)
        until(lambda: hangs(outlet), "the outlet to hang")
        daemon.send_signal(signal.SIGTERM)
        daemon.send_signal(signal.SIGINT)
        require(within(60, lambda: " Z " in Path(f"/proc/{daemon.pid}/stat").read_text()), "the daemon waits for it")
    finally:
        must("fsfreeze", "--unfreeze", disk)
