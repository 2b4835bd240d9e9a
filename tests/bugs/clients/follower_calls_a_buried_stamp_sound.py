"""A device stamps, and a fall takes it at once. A consumer has the stamp before any later record is archived.

Right: once `timeline` gives that stamp a caution, the consumer is told so too.
"""

import time
from pathlib import Path

import meshtime
from rig import require
from rig.hosts import Site, command, timeline

SIZE, BURIED = 7, 6


def case(folder: Path) -> None:
    mine, archive = Site(folder, SIZE, reach=6, voters=range(5)), folder / "archive"
    mine.settle()
    (last,) = mine.stamp(BURIED, "last words")
    holders = mine.holders(last, but=BURIED)[:2]
    mine.stop(BURIED, *holders)
    command("collect", archive, *(mine.devices[each] for each in holders), "--roster", mine.roster)
    told = [*meshtime.events(archive)]
    time.sleep(7)
    mine.stamp(min(mine.running), "later")
    mine.stop()
    command("collect", archive, *mine.devices[:BURIED])
    (row,) = (each for each in timeline(archive) if each["id"] == last.id)
    assert "may have stopped" in row["caution"], row
    told += meshtime.events(archive, told[-1]["cursor"], news=True)
    require(any(line["caution"] for line in told if line["id"] == last.id),
            "a consumer is never told the caution on a buried device's last stamp")
    whole = [line["kind"] for line in told if line["id"] == last.id and {"data", "digest", "status"} & set(line)]
    require(whole == ["event"], f"the event seems to come again, as {whole}")
