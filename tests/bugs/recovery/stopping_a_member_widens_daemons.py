"""A daemon in the datum that is told to stop hands over first, and the others keep their time throughout.

How wide they get depends on the host's load, so this allows ten times their width, or 1 ms. The limit of 1.5 times is
in stopping_a_member_widens_nobody.py, in the simulator.
"""

import signal
import time
from pathlib import Path
from statistics import median

from rig import Mine, require, status, until, within


def case(folder: Path) -> None:
    mine = Mine(folder, 12)
    mine.settle()
    time.sleep(60)
    until(lambda: status(mine.devices[0])["datum"], "a datum")
    member = status(mine.devices[0])["datum"][0]
    others = [device for device in mine.running if device != member]

    def widest_us(seconds: int) -> float:
        """The middle device's half-width, at its worst."""
        widths = []
        for _ in range(seconds):
            without = [device for device in others if not mine.synchronized(device)]
            require(not without, f"devices {without} are not synchronized")
            intervals = [mine.client(device).now().interval or (0, 10**12) for device in others]
            widths.append(median(latest - earliest for earliest, latest in intervals) // 2000)
            time.sleep(1)
        return max(widths)

    before, during = widest_us(15), 0.0
    mine.running[member].send_signal(signal.SIGTERM)
    while mine.running[member].poll() is None:
        during = max(during, widest_us(1))
    require(mine.running[member].returncode == 0, f"the member exits {mine.running[member].returncode}")
    left_behind = [device for device in others if member in status(mine.devices[device])["datum"]]
    require(not left_behind, f"devices {left_behind} still rely on the member that has stopped")
    mine.start(member)
    during = max(during, widest_us(15))
    require(during <= max(10 * before, 1000), f"the others are widened from {before} to {during} us")
    require(within(120, lambda: mine.synchronized(member)), "the member does not get its time back")
