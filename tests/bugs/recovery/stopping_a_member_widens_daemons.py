"""A daemon in the datum that is told to stop hands over first, and the others keep their time throughout.

How wide they get depends on the host's load, so stopping_a_member_widens_nobody.py judges that, in the simulator.
"""

import signal
import time
from pathlib import Path

from rig import Mine, require, status, until


def case(folder: Path) -> None:
    mine = Mine(folder, 12)
    mine.settle()
    time.sleep(60)
    until(lambda: status(mine.devices[0])["datum"], "a datum")
    member = status(mine.devices[0])["datum"][0]
    others = [device for device in mine.running if device != member]

    def watch(seconds: int) -> None:
        for _ in range(seconds):
            without = [device for device in others if not mine.synchronized(device)]
            require(not without, f"devices {without} are not synchronized")
            time.sleep(1)

    mine.running[member].send_signal(signal.SIGTERM)
    while mine.running[member].poll() is None:
        watch(1)
    require(mine.running[member].returncode == 0, f"the member exits {mine.running[member].returncode}")
    left_behind = [device for device in others if member in status(mine.devices[device])["datum"]]
    require(not left_behind, f"devices {left_behind} still rely on the member that has stopped")
    mine.start(member)
    watch(15)
