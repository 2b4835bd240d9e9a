"""A device stamps, and a fall takes it at once. A consumer has the stamp before any later record is archived."""

import time
from pathlib import Path
from typing import Any

import meshtime
from rig.hosts import Site, command, timeline

SIZE, BURIED = 7, 6


def lines_on_a_buried_stamp(folder: Path, news: bool) -> list[dict[str, Any]]:
    """What that consumer is told of it, by the time that `timeline` gives it a caution."""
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
    told += meshtime.events(archive, told[-1]["cursor"], news=news)
    return [line for line in told if last.id in (line["id"], line.get("event"))]
