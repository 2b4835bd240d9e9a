"""Another command holds the lock of a folder of records. A stamp into that folder is issued without waiting for it."""

import fcntl
import os
import subprocess
from pathlib import Path

from rig import BUILD, Mine, eventually, must


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start(0)
    os.chdir(folder)
    Path("records").mkdir()
    Path("alarm").write_text("ALARM")
    device = (str(BUILD / "bin/meshtime"), "--device", str(mine.devices[0]))
    for issued, key in enumerate(("", "--retry-key=alarm"), 1):
        with open("records/.meshtime-lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            command = subprocess.Popen([*device, "stamp", "alarm", "--out-dir", "records", *key.split()])
            eventually(30, lambda: f"stamps_issued_total {issued}\n" in must(*device, "metrics"),
                       "the event is not dated until the folder is free")
        assert command.wait() == 0
