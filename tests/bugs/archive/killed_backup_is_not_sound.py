"""The daily backup is killed just after it has copied the new seal. The archive is then lost, and restored.

No record is lost, so neither the backup nor the restored archive may have a fault. With CONTROL=1 it is not killed.
"""

import shutil
import subprocess
from pathlib import Path

from rig import ask, require, text
from rig.archives import COMMAND, CONTROL, command, own_cache, timeline, uploaded, verdict
from rig.surface import mirror_once, one_gateway


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive, backup = one_gateway(folder), folder / "all", folder / "backup"
    for day in range(1 if CONTROL else 20):
        for label in ("first", "second"):
            uploaded(mine, f"{label} {day}")
            assert mirror_once(mine, archive)[0] == 0
            root = ask("seal", archive)["root"]
            if label == "first":
                text("collect", backup, archive)
        job = subprocess.Popen([COMMAND, "collect", backup, archive], stdout=subprocess.DEVNULL)
        while not CONTROL and job.poll() is None:
            if (backup / "seals" / root).exists():
                job.kill()
        job.wait()
        if command("audit", backup).returncode:
            break
    ids = timeline(archive)[1]
    shutil.rmtree(archive)
    text("collect", archive, backup)
    assert mirror_once(mine, archive)[0] == 0 and timeline(archive)[1] == ids
    text("segments", "mend", archive)
    text("seal", archive)
    audit = command("audit", "--full", archive)
    require(audit.returncode == 0, f"the restored archive has every stamp, but: {verdict(audit)}. "
                                   f"`timeline` exits {timeline(archive)[0]}")
