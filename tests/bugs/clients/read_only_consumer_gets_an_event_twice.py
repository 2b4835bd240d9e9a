"""A consumer that may only read the archive has had a keyed alarm, whose segment is then retired.

The sensor gets a new disk while it is cut off, and its retry makes a second try. The consumer resumes from its
cursor, and must not get that event again. With CONTROL=1 it may write to the archive.
"""

import os
from pathlib import Path

import meshtime
from rig import Mine, archived, confirmed, must, require, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=[0])
    mine.settle()
    archive = view = mine.archives[0]
    if os.environ.get("CONTROL") != "1":
        view = folder / "view"
        view.mkdir()
        must("mount", "--bind", "-o", "ro", archive, view)
    first = mine.stamp(3, "gas alarm", keyed=True)[0]
    until(lambda: "gas alarm" in archived(archive), "the alarm")
    text("segments", "mend", archive)
    mine.stamp(2, "reading")
    until(lambda: "reading" in archived(archive), "the reading")
    had = list(meshtime.events(view))
    text("segments", "retire", archive, confirmed(folder / "shelf"), "--keep-days", 0)

    mine.stop(3)
    mine.wipe(3)
    mine.cut([3], [0, 1, 2, 4])
    mine.start(3)
    second = mine.stamp(3, "gas alarm", keyed=True)[0]
    mine.heal()
    assert second.id != first.id and mine.client(3).wait_delivered(second.id, 180)
    had += meshtime.events(view, had[-1]["cursor"])
    alarms = [each["id"] for each in had if (each["kind"], each["label"]) == ("event", "gas alarm")]
    require(alarms == [first.id], f"one event came twice, with no warning: {alarms}")
