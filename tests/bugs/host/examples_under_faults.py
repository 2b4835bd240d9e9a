"""The examples date their input by its arrival though the daemon stalls, and a second run overwrites nothing."""

import calendar
import os
import struct
import subprocess
import sys
import time
from pathlib import Path

from rig import SOURCE, Mine, ask, require, until

PAUSE_S = 3


def feed(mine: Mine, example: str, out: Path, lines: str, first_encoding: str = "utf-8") -> None:
    """Gives it the lines three times: the first before it starts, and the rest as the daemon is paused."""
    before = sum(file.stat().st_size for file in out.parent.rglob("*") if file.is_file())
    source, sink = os.pipe()
    os.write(sink, lines.encode(first_encoding))
    child = subprocess.Popen([sys.executable, SOURCE / "examples" / example, mine.devices[0], out], stdin=source)
    until(lambda: sum(file.stat().st_size for file in out.parent.rglob("*") if file.is_file()) > before, example)
    with mine.paused(0):
        os.write(sink, lines.encode() * 2)
        time.sleep(PAUSE_S)
    os.close(sink)
    require(child.wait(150) == 0, f"{example} fails")


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start(0)
    gas, quake = folder / "gas/readings", folder / "quake/out.mseed"
    gas.mkdir(parents=True)
    quake.parent.mkdir()

    feed(mine, "gas_monitor.py", gas, "0.4\n")
    second, third = (int(ask("verify", gas / f"{number}.record", "--roster", mine.roster)["counter_ns"])
                     for number in (1, 2))
    require(third - second < PAUSE_S * 10**9 / 2, "a reading is dated by when it was stamped")
    labels = [ask("verify", gas / f"{number}.record", "--roster", mine.roster)["label"] for number in (0, 1)]
    require(labels[0] and not labels[1], f"only the reading that was waiting was stamped late, but see {labels}")
    feed(mine, "gas_monitor.py", gas, "1.9\n")
    require((gas / "0.reading").read_text() == "0.4\n", "a second run overwrites the first's readings")
    feed(mine, "gas_monitor.py", gas, "0.7\n" * 50)
    entries = {ask("verify", gas / f"{number}.record", "--roster", mine.roster)["id"].rpartition("-")[0]
               for number in range(60, 150, 3)}
    require(len(entries) < 15, "readings that wait are stamped one at a time")

    feed(mine, "miniseed.py", quake, "\n" + "7\n" * 100, "utf-8-sig")
    starts = []
    for at in (512, 1024):
        year, day, *clock, tenths = struct.unpack_from(">HHBBBxH", quake.read_bytes(), at + 20)
        starts.append(calendar.timegm((year, 1, day, *clock)) + tenths / 10_000)
    require(starts[1] - starts[0] < PAUSE_S / 2, "a record is dated by when it was written")
