"""The mirror is killed in a commit. A consumer then reads the archive, and is killed while it does.

Archives are closed to other users, so nothing of one may lie readable in the temporary folder.
With CONTROL=1 the mirror is stopped cleanly.
"""

import os
import subprocess
from pathlib import Path

from rig import require, until
from rig.surface import COMMAND, CONTROL, Sensors, follow, ids_in, one_gateway, pause_in_a_commit


def case(folder: Path) -> None:
    os.umask(0o022)
    mine = one_gateway(folder)
    archive, scratch = folder / "all", folder / "tmp"
    scratch.mkdir()
    mirror = follow(mine, archive)
    Sensors(mine, [2], batch=4, gap_s=0.2)
    until(lambda: (archive / "taken").exists() and len(ids_in(archive)) > 50, "the mirror")
    if CONTROL:
        mirror.terminate()
    else:
        pause_in_a_commit(mirror.pid, archive)
        mirror.kill()
    mirror.wait()
    for _ in range(10):
        consumer = subprocess.Popen([COMMAND, "events", archive], stdout=subprocess.DEVNULL,
                                    env=os.environ | {"TMPDIR": str(scratch)})
        had = len(os.listdir(scratch))
        while consumer.poll() is None and len(os.listdir(scratch)) < had + 2:
            pass
        consumer.kill()
        consumer.wait()
    bare = [each for each in scratch.iterdir() if each.stat().st_mode & 0o004 and b"CH4 " in each.read_bytes()]
    require(not bare, f"{len(bare)} files with the archive's readings are left for anybody to read")
