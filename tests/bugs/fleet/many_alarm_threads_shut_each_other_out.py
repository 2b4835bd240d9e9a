"""600 threads of one client raise an alarm each, while the device's disk takes 300 ms to sync.

"It serves any number of threads", so each must be issued, and so must another program's alarm. With CONTROL=1 the
threads' stamps are ordinary ones.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import meshtime
from rig import SOURCE, require
from rig.fleet import CONTROL, at

sys.path.append(str(SOURCE / "tests/bugs/records"))
from _slow import SlowMine  # noqa: E402

THREADS = 600


def case(folder: Path) -> None:
    mine = SlowMine(folder, 5, gateways=[0])
    mine.settle()
    (folder / "reading").write_text("CH4 2.1%")
    device, together = mine.client(3), threading.Barrier(THREADS + 1)

    def trigger() -> object:
        together.wait()
        return device.stamp_all([meshtime.Event.of(b"tremor", urgent=not CONTROL)], timeout_s=120)[0]

    mine.set_sync_ms(3, 300)
    with ThreadPoolExecutor(THREADS) as pool:
        outcomes = [pool.submit(trigger) for _ in range(THREADS)]
        together.wait()
        time.sleep(0.7)
        gas = at(mine, 3, "stamp", folder / "reading", "--urgent", "--timeout-s", 120, "--out", folder / "record")
    failed = [each.result() for each in outcomes if not isinstance(each.result(), meshtime.Stamp)]
    require(not failed and gas.returncode == 0,
            f"{len(failed)} threads got {failed[:1]}. Another program's alarm: {gas.stderr.strip() or 'issued'}")
