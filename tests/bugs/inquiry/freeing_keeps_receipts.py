"""A collector frees a device that is stamping. Each stamp that had two witnesses has them in the archive."""

import csv
import io
import itertools
import threading
from pathlib import Path

from rig import Mine, require, text

VISITS = 15


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 5, reach=4), folder / "archive"
    mine.settle()
    copied: list[str] = []
    done = threading.Event()

    def sense() -> None:
        for number in itertools.takewhile(lambda _: not done.wait(0.01), itertools.count()):
            copied.extend(each.id for each in mine.stamp(2, f"tremor {number}") if each.copies >= 3)

    sensor = threading.Thread(target=sense, daemon=True)
    sensor.start()
    for _ in range(VISITS):
        done.wait(0.3)
        text("collect", archive, mine.devices[2], "--key", mine.collector, "--free")
    done.set()
    sensor.join()
    text("collect", archive, *mine.devices, "--key", mine.collector)
    dated = {row["id"] for row in csv.DictReader(io.StringIO(text("timeline", archive))) if row["witnessed_within_ns"]}
    assert len(copied) > VISITS
    require(set(copied) <= dated, f"{len(set(copied) - dated)} of {len(copied)} stamps have lost their receipts")
