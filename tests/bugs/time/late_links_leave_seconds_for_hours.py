"""For two minutes every frame is 100 ms late, as behind a full queue. Meanwhile two hosts of five reboot.

Right: mine-wide intervals are tight again 240 s after the links are. This asks only for 20 ms, as a relay is slow.
With CONTROL=1, no frame is late.
"""

import os
import time
import uuid
from pathlib import Path

from rig import Mine, require, within
from rig.late_frames import Relay

REBOOTED = ("unshare", "--mount", "sh", "-ec", 'mount --bind "$0" /proc/sys/kernel/random/boot_id; exec "$@"')


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4)
    relay = Relay(mine)
    mine.settle()
    time.sleep(15)
    relay.late_s = [0 if os.environ.get("CONTROL") == "1" else 0.1] * 5
    time.sleep(20)
    mine.stop(0, 1)
    (folder / "boot_id").write_text(f"{uuid.uuid4()}\n")
    for number in (0, 1):
        mine.launch(number, *REBOOTED, folder / "boot_id")
    time.sleep(100)
    relay.late_s = [0] * 5

    def half_width() -> float:
        interval = mine.client(3).now().interval
        return interval.half_width_ns if interval else float("inf")

    tight = within(240, lambda: half_width() <= 20_000_000)
    require(tight, f"240 s after the links are sound, the interval is +-{half_width() / 1e6:.0f} ms")
