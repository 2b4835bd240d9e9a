"""Another program is slow to close an archive's files. `segments mend` must not say meanwhile that all are closed."""

import fcntl
import shutil
import threading
from pathlib import Path

from rig import SOURCE, require, text
from rig.archives import states


def case(folder: Path) -> None:
    shutil.unpack_archive(SOURCE / "tests/released/version-0.5.tar.xz", folder)
    archive = folder / "daemons/surface0/archive"
    lock = (archive / "segments/closing.lock").open("w")
    fcntl.flock(lock, fcntl.LOCK_EX)
    threading.Timer(5, lock.close).start()
    said = text("segments", "mend", archive)
    require(states(archive) == ["here"], f"it has no segment, after: {said}")
