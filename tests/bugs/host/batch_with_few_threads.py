"""`stamp` of 20 files, by a user who may have only 8 tasks, writes or names every stamp that was issued."""

import os
import shutil
from pathlib import Path

from rig import BUILD, Mine, require, run, status

USER = 40_000 + os.getpid()


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start(0)
    files, out = [folder / f"event{n}" for n in range(20)], folder / "out"
    for file in files:
        file.write_text(file.name)
    out.mkdir()
    shutil.copy(BUILD / "bin/meshtime", folder)
    for path in (folder, mine.devices[0]):
        path.chmod(0o755)
    os.chown(out, USER, USER)
    os.chown(mine.devices[0] / "socket", -1, USER)
    done = run("prlimit", "--nproc=8", "setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups",
               folder / "meshtime", "--device", mine.devices[0], "stamp", *files, "--out-dir", out)
    assert status(mine.devices[0])["stamps_issued"] == 20, done.stdout + done.stderr
    told = len(list(out.glob("*.record"))) + (done.stdout + done.stderr).count("meshtime get ")
    require(told >= 20, f"only {told} of 20 stamps are written or named")
