"""The manual's two daily jobs overlap: the mirror's archive is sealed while `collect` backs it up.

Right: the backup's audit finds no fault, as nothing was ever removed from either.
`collect` is paused for some seconds, which stands for a larger archive. With CONTROL=1 no seal is made in that pause.
"""

import os
import signal
import subprocess
from pathlib import Path

from rig import archived, require, text, until
from rig.archives import COMMAND, CONTROL, command, own_cache, uploaded, verdict
from rig.surface import follow, one_gateway


def case(folder: Path) -> None:
    own_cache(folder)
    os.environ["MESHTIME_LARGE_ARCHIVE"] = "1"
    mine, archive, backup = one_gateway(folder, 4), folder / "all", folder / "backup"
    follow(mine, archive)

    def mirrored(label: str) -> None:
        uploaded(mine, label)
        until(lambda: label in archived(archive), "the mirror")

    mirrored("monday")
    text("seal", archive)
    text("collect", backup, archive)
    mirrored("tuesday")
    [taken], trace = backup.glob("taken/*"), folder / "trace"  # It reads that once it has opened its source.
    copier = subprocess.Popen(["strace", "-f", "-o", trace, "-P", taken, "-e", "inject=openat:signal=STOP:when=1",
                               COMMAND, "collect", backup, archive], stdout=subprocess.DEVNULL, start_new_session=True)
    until(lambda: trace.exists() and "stopped by SIGSTOP" in trace.read_text(), "the pause")
    mirrored("during the backup")
    if not CONTROL:
        text("seal", archive)
    until(lambda: os.killpg(copier.pid, signal.SIGCONT) or copier.poll() is not None, "the backup")
    code = copier.wait()
    assert command("audit", archive).returncode == 0
    audit = command("audit", backup)
    require(code == 0 and audit.returncode == 0, f"`collect` exits {code}, and the backup is: {verdict(audit)}")
