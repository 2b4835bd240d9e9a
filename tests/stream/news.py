"""A retried event has one line, from any cursor and with any index. Its other try and later doubts are news."""

import shutil
from pathlib import Path

import meshtime
from _surface import COMMAND, labels_in
from rig import Mine, require, run, text


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5)
    mine.settle()
    archive = folder / "all"

    def collect() -> None:
        run(COMMAND, "collect", archive, *mine.devices[1:], "--key", mine.collector, "--roster", mine.roster)

    mine.cut([0], [3, 4, 5])
    first = mine.stamp(0, "alarm", "=other", keyed=True)[0].id
    collect()
    mine.stop(0)
    mine.wipe(0)
    mine.heal()
    mine.cut([0], [1, 2])
    mine.stop(1, 2)
    for device in mine.devices[3:]:
        number = mine.devices.index(device)
        mine.stop(number)
        mine.wipe(number)
    mine.start(0, 3, 4, 5)
    again = mine.stamp(0, "alarm", keyed=True)[0].id
    assert again != first
    mine.stamp(4, "last")
    collect()

    lines = [*meshtime.events(archive, news=True)]
    require([(each["id"], each["event"]) for each in lines if each["kind"] == "try"] == [(again, first)], f"{lines}")
    events = [each for each in lines if each["kind"] == "event"]
    require(labels_in(archive) == ["alarm", "=other", "last"], "a try is not folded")
    for done, event in enumerate(events, 1):
        for index in (b"", b"damaged" * 1000):
            (archive / "tries.db").write_bytes(index)
            require([*meshtime.events(archive, event["cursor"] + "\r\n")] == events[done:], f"after {event}")
    shutil.copytree(archive, folder / "copy")
    try:
        rows = meshtime.timeline(folder / "copy", devices=["post-0"])
    except meshtime.Incomplete as lack:
        rows = lack.rows
    require([(row["label"], row["earliest_ns"], row["urgent"]) for row in rows]
            == [(each["label"], each["earliest_ns"], False) for each in events[:2]], f"the rows differ: {rows}")

    stream = meshtime.events(archive, follow=True, news=True)
    next(stream)
    text("roster", "revoke", "--mine", mine.authority, "post-0")
    collect()
    doubt = next(each for each in stream if each["kind"] == "doubt" and each["id"] == first)
    require("revoked" in doubt["caution"], f"{doubt}")
    stream.close()
