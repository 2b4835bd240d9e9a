"""Starts real gateways that are each told of only the first, and counts their datagrams.

Run as `tests/bugs/run-case $PWD/bench/cable.py`, which gives it a network of its own.
"""

import json
import time
from pathlib import Path

from rig import BUILD, Mine, eventually, run

SIZES = (12, 50, 200)
WATCH_S = 10


def datagrams_sent() -> int:
    names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Udp:")
    return int(counts[names.index("OutDatagrams")])


def rate() -> float:
    before = datagrams_sent()
    time.sleep(WATCH_S)
    return (datagrams_sent() - before) / WATCH_S


def measure(folder: Path, size: int) -> None:
    folder.mkdir()
    mine = Mine(folder, size, gateways=range(size))
    for settings in mine.settings:
        settings["gateway"]["peers"] = [mine.settings[0]["gateway"]["listen"]]
    mine.start(*range(size - 1))

    def join() -> float:
        began = time.monotonic()
        mine.start(size - 1)
        eventually(120, lambda: not json.loads(run(BUILD / "bin/meshtime", "--json", "--device", mine.devices[-1],
                                                   "mine").stdout)["gateways_out_of_touch"], "some are not found")
        return time.monotonic() - began

    found = join()
    time.sleep(WATCH_S)
    whole = rate() / size
    mine.stop(*range(size // 2))
    time.sleep(2 * WATCH_S)
    half = rate() / (size - size // 2)
    mine.stop()
    print(f"{size} gateways: the last finds all in {found:.1f} s. Each sends {whole:.0f} datagrams a second, "
          f"its radio's included, and {half:.0f} with half dark")


def case(folder: Path) -> None:
    for size in SIZES:
        measure(folder / str(size), size)
