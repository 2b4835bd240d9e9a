"""`mirror` is stopped for a moment and goes on, as by Ctrl-Z and `bg`, while it waits for a gateway that takes 2 s.

Right: it reads the gateway to its end, and exits 0. With CONTROL=1 it is not stopped.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from rig import require
from rig.outside import CONTROL, delivered, mirror, one_gateway


def case(folder: Path) -> None:
    mine = one_gateway(folder)
    delivered(mine, "reading")
    daemon = mine.running[0].pid
    outlet, = (int(child) for child in Path(f"/proc/{daemon}/task/{daemon}/children").read_text().split()
               if "outlet" in Path(f"/proc/{child}/comm").read_text())
    os.kill(outlet, signal.SIGSTOP)
    reader = subprocess.Popen(mirror(mine, folder / "all", "--roster", str(mine.roster)), stdout=subprocess.PIPE)
    time.sleep(1.5)
    for how in () if CONTROL else (signal.SIGSTOP, signal.SIGCONT):
        reader.send_signal(how)
        time.sleep(0.2)
    os.kill(outlet, signal.SIGCONT)
    said = reader.communicate()[0].decode()
    require(reader.returncode == 0, f"it exits {reader.returncode}: {said[:160]}")
