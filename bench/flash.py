"""Measures what real daemons write to the disk: idle, and for a lone stamp on each device that keeps it.

Usage: python3 bench/flash.py [IDLE_SECONDS [STAMPS [SECONDS_APART]]]. $TMPDIR must be on the disk to be measured.
It counts the bytes that Linux sends to the block layer for each process, which leaves out the file system's journal.
"""

import sys
import tempfile
import time
from pathlib import Path

from mine import HostMine, text

DEVICES = 5
SETTLE_S = 60


def written(mine: HostMine) -> list[int]:
    counts = [Path(f"/proc/{daemon.pid}/io").read_text().split() for daemon in mine._running.values()]
    return [int(words[words.index("write_bytes:") + 1]) for words in counts]


def main(idle_s: int = 900, stamps: int = 300, gap_s: int = 1) -> None:
    with tempfile.TemporaryDirectory(prefix="meshtime-") as name:
        folder = Path(name)
        mine = HostMine(folder, DEVICES)
        try:
            mine.settle()
            time.sleep(SETTLE_S)
            start = written(mine)
            time.sleep(idle_s)
            idle = written(mine)
            print("idle, MB a day:", *(f"{(b - a) * 86_400 / idle_s / 1e6:.1f}" for a, b in zip(start, idle)))
            for _ in range(stamps):
                text("--device", mine.devices[0], "stamp", mine.roster, "--out", folder / "record")
                time.sleep(gap_s)
            each = [f"{(b - a) / stamps / 1e3:.1f}" for a, b in zip(idle, written(mine))]
            print("a stamp, KB (the issuer first):", *each)
        finally:
            mine.close()


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
