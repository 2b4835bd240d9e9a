"""A collector frees a device that is stamping. Each stamp that had two witnesses has them in the archive."""

import csv
import io
import itertools
import threading
from pathlib import Path

import meshtime
from rig import Mine, ask, confirmed, require, text

VISITS = 15


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 5, reach=4), folder / "archive"
    mine.settle()
    copied: list[meshtime.Stamp] = []
    done = threading.Event()

    def sense(name: str) -> None:
        for number in itertools.takewhile(lambda _: not done.wait(0.01), itertools.count()):
            copied.extend(mine.stamp(2, f"{name} {number}"))

    sensors = [threading.Thread(target=sense, args=(name,), daemon=True) for name in ("gas", "tremor", "door")]
    for sensor in sensors:
        sensor.start()
    for _ in range(VISITS):
        done.wait(1.2)
        text("collect", confirmed(archive), mine.devices[2], "--key", mine.collector, "--free")
    done.set()
    for sensor in sensors:
        sensor.join()
    text("collect", archive, *mine.devices, "--key", mine.collector)
    rows = list(csv.DictReader(io.StringIO(text("timeline", archive))))
    dated = {row["id"] for row in rows if row["witnessed_within_ns"]}
    vouched = {row["id"] for row in rows if int(row["witnesses"]) >= 2}
    assert len(dated) > VISITS

    def was_vouched_for(stamp: meshtime.Stamp) -> bool:
        (folder / "record").write_bytes(stamp.record)
        (folder / "record.receipts").write_bytes(stamp.receipts)
        return not ask("verify", folder / "record", "--roster", mine.roster)["issuers_word"]

    lost = [each for each in copied if each.copies >= 3
            and (each.id not in dated or each.id not in vouched and was_vouched_for(each))]
    require(not lost, f"{len(lost)} of {len(copied)} stamps have lost their receipts")
