"""The file that MESHTIME_LEAP_LIST names stalls, as a pipe with no writer does. The device goes on giving the time."""

import os
import time
from pathlib import Path

from rig import Mine, require


def case(folder: Path) -> None:
    mine, listed = Mine(folder, 5), folder / "leap-seconds.list"
    listed.touch()
    mine.launch(2, "env", f"MESHTIME_LEAP_LIST={listed}")
    mine.start()
    mine.settle()
    client = mine.client(2)
    os.mkfifo(folder / "stalled")
    (folder / "stalled").replace(listed)
    time.sleep(10)
    require(client.now().interval, "the device gives no time")
