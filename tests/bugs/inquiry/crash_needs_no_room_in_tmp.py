"""A gateway is killed in a commit, and starts again with no /tmp. It goes on archiving that device's stamps."""

import os
import signal
import sys
from pathlib import Path
from unittest.mock import patch

from rig import Mine, archived, eventually, must, until

CUT_SHORT = """import os, sqlite3, sys
volume = sqlite3.connect(sys.argv[1], isolation_level=None)
volume.executescript("PRAGMA cache_size=1; BEGIN; UPDATE item SET value = zeroblob(200000)")
os._exit(0)"""


def case(folder: Path) -> None:
    mine = Mine(folder, 3, gateways=[0])
    mine.start()
    mine.stamp(2, "before")
    until(lambda: "before" in archived(mine.archives[0]), "the first upload")
    mine.stop(0, how=signal.SIGTERM)
    must(sys.executable, "-c", CUT_SHORT, file := max(mine.archives[0].glob("segments/*.open")))
    assert Path(f"{file}-journal").read_bytes()[0]
    with patch.dict(os.environ, TMPDIR=str(folder / "absent")):
        mine.start(0)
    mine.stamp(2, "after")
    eventually(120, lambda: len(archived(mine.archives[0])) == 2, "a later stamp is in no archive")
