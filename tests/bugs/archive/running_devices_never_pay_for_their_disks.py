"""The disks of a stopped mine are collected, but for a destroyed one. The archive loses that file, and is mended.
The same devices are then collected again while they run, which brings everything back.

Right (docs/formats-archive.md, An archive): each disk is owed until it is read again, so the timeline is as it was.
With CONTROL=1 they are collected again while they are stopped.
"""

from pathlib import Path

from rig import Mine, require, text
from rig.archives import CONTROL, command, own_cache
from rig.inquiry import timeline
from rig.surface import close_for_good, events


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive = Mine(folder, 5, reach=4), folder / "archive"
    left = range(4)
    mine.settle()
    mine.stamp(1, "gas")
    mine.stamp(4, "roof fall")
    mine.stop()
    text("collect", archive, *mine.devices[:4])
    close_for_good(archive)
    sound = timeline(archive)[0]
    assert [row["in_doubt"] for row in sound] == ["0", "0"], sound
    for file in (*archive.glob("segments/0*.db"), *archive.glob("segments/0*.list")):
        file.unlink()
    command("segments", "mend", archive)
    if not CONTROL:
        mine.start(*left)
    text("collect", archive, *mine.devices[:4], "--key", mine.collector)
    rows = timeline(archive)[0]
    assert [row["id"] for row in rows] == [row["id"] for row in sound], rows
    doubted = [row["caution"] for row in rows if row["in_doubt"] == "1"]
    require(not doubted, f"every source was read again, and {len(doubted)} of 2 stamps are in doubt: {doubted[:1]}. "
                         f"`events` exits {events(archive)[0]}")
