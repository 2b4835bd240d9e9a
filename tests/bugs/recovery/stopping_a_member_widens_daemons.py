"""Among daemons with the default ratings, restarting a member of the datum widens the others by half at most."""

import signal
import time
from pathlib import Path
from statistics import median

from rig import Mine, require, status, until


def case(folder: Path) -> None:
    mine = Mine(folder, 12)
    mine.settle()
    time.sleep(60)
    until(lambda: status(mine.devices[0])["datum"], "a datum")
    member = status(mine.devices[0])["datum"][0]
    others = [mine.client(device) for device in mine.running if device != member]

    def widest_us(seconds: int) -> float:
        """The middle device's half-width, at its worst."""
        widths = []
        for _ in range(seconds):
            intervals = [client.now().interval or (0, 10**12) for client in others]
            widths.append(median(latest - earliest for earliest, latest in intervals) // 2000)
            time.sleep(1)
        return max(widths)

    before, during = widest_us(15), 0.0
    mine.running[member].send_signal(signal.SIGTERM)
    while mine.running[member].poll() is None:
        during = max(during, widest_us(1))
    mine.start(member)
    during = max(during, widest_us(15))
    require(during <= 1.5 * before, f"the others are widened from {before} to {during} us")
