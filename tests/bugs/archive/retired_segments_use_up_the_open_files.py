"""A segment is retired each day. The archive must still open with more of those than a program may have files.

The limit here is small, in place of years.
"""

import shutil
from pathlib import Path

from rig import SOURCE, confirmed, require, run, text
from rig.archives import COMMAND, states


def case(folder: Path) -> None:
    shutil.unpack_archive(SOURCE / "tests/released/version-0.5.tar.xz", folder)
    archive = folder / "daemons/archive"
    for _ in range(70):
        text("segments", "retire", archive, confirmed(folder / "shelf"), "--keep-days", 0)
        text("segments", "mend", archive)
    assert states(archive).count("retired") == 70
    done = run("prlimit", "--nofile=64:64", COMMAND, "segments", "retire", archive, confirmed(folder / "shelf"),
               "--keep-days", 0)
    require(done.returncode == 0, done.stderr)
