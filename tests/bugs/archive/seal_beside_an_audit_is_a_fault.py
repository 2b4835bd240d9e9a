"""The nightly job seals a running gateway's archive while an auditor, who has a cache of her own, audits it.

Nothing is missing, so no audit may find a fault. The audit is paused for some seconds, which stands for a larger
archive. With CONTROL=1 no seal is made in that pause.
"""

import signal
import subprocess
import time
from pathlib import Path

from rig import Mine, require, text
from rig.archives import COMMAND, CONTROL, command, grow_to, own_cache, stamping, verdict

TRIES = 3


def case(folder: Path) -> None:
    mine = Mine(folder, 6, gateways=[0], disks_mb=dict.fromkeys(range(6), 600))
    kept, faults = mine.archives[0], []
    own_cache(folder / "operator")
    mine.settle()
    grow_to(mine, 100_000)
    with stamping(mine, 0.05):
        for _ in range(TRIES):
            text("seal", kept)
            own_cache(folder / "auditor")
            audit = subprocess.Popen([COMMAND, "audit", kept, "--full", "--jobs", "1"], stdout=subprocess.PIPE,
                                     text=True,
                                     stderr=subprocess.DEVNULL)
            time.sleep(0.3)
            audit.send_signal(signal.SIGSTOP)
            time.sleep(3)
            own_cache(folder / "operator")
            if not CONTROL:
                text("seal", kept)
            audit.send_signal(signal.SIGCONT)
            said = audit.communicate()[0]
            if audit.returncode != 0:
                faults.append(verdict(subprocess.CompletedProcess([], audit.returncode, said, "")))
    assert command("audit", kept, "--full").returncode == 0
    require(not faults, f"{len(faults)} of {TRIES} audits of a sound archive fail: {faults[:1]}")
