"""A device loses power just after a stamp, restarts among its holders, and is freed. The first receipts survive."""

import csv
import io
import time
from pathlib import Path

from rig import Mine, confirmed, require, text, until

PROMPT_NS = 5_000_000_000


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 4, reach=3), folder / "archive"
    mine.settle()
    until(lambda: mine.stamp(0, "warm-up")[0].copies == 3, "two holders")
    stamps = mine.stamp(0, *(f"roof fall {number}" for number in range(20)))
    assert all(stamp.copies == 3 for stamp in stamps)
    mine.stop(0)
    time.sleep(10)
    mine.start(0)
    time.sleep(20)
    text("collect", confirmed(archive), mine.devices[0], "--key", mine.collector, "--free")
    time.sleep(10)
    text("collect", archive, *mine.devices, "--key", mine.collector)
    rows = {row["id"]: row for row in csv.DictReader(io.StringIO(text("timeline", archive)))}
    seen = [(int(rows[stamp.id]["witnesses"]), int(rows[stamp.id]["witnessed_within_ns"] or -1)) for stamp in stamps]
    print(seen)
    late = [(count, within) for count, within in seen if count < 2 or not 0 <= within < PROMPT_NS]
    require(not late, f"{len(late)} of {len(stamps)} stamps have lost the receipts of their issue from every disk and "
                      f"the archive: (witnesses, within ns) is {late[:1]}")
