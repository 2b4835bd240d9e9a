"""`collect --free` visits a gateway and a sensor, whose stamps have all been delivered.

Right: it frees them, and does not say that they have yet to reach a gateway.
"""

import time
from pathlib import Path

from rig import Mine, ask, confirmed, require


def case(folder: Path) -> None:
    mine = Mine(folder, 5, gateways=[0, 4])
    mine.settle()
    for device in (0, 2) * 3:
        assert mine.client(device).wait_delivered(mine.stamp(device, "reading")[0].id, 120)
    time.sleep(35)
    kept = [ask("collect", confirmed(folder / "laptop"), mine.devices[device], "--key", mine.collector, "--free")
            ["kept_for_gateways"] for device in (0, 2)]
    require(kept == [0, 0], f"it says that {kept} stamps have yet to reach a gateway")
