"""After a slow upload, a record reaches a real archive ahead of its receipts, and they follow."""

import csv
import io
import signal
import time
from pathlib import Path

from rig import Mine, archived, eventually, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 4, gateways=[0])
    mine.settle()

    def witnesses(stamp: str) -> int | None:
        rows = csv.DictReader(io.StringIO(text("timeline", mine.archives[0])))
        return next((int(row["witnesses"]) for row in rows if row["id"] == stamp), None)

    def goes_ahead(turn: int) -> str:
        mine.stamp(3, f"slow {turn}")
        # The upload leaves within 3 s, and waits for the rest of the pause.
        mine.running[0].send_signal(signal.SIGSTOP)
        time.sleep(5)
        mine.running[0].send_signal(signal.SIGCONT)
        until(lambda: f"slow {turn}" in archived(mine.archives[0]), "the slow upload")
        stamp: str = mine.stamp(3, f"next {turn}")[0].id
        until(lambda: witnesses(stamp) is not None, "the next upload")
        return stamp if witnesses(stamp) == 0 else ""

    mine.stamp(3, "warm-up")
    until(lambda: "warm-up" in archived(mine.archives[0]), "a way to the gateway")
    bare = next(filter(None, map(goes_ahead, range(5))), "")
    assert bare, "no upload went without its receipts"
    eventually(90, lambda: witnesses(bare) == 2, "the receipts never follow")
