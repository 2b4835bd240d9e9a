"""Both holders get new keys, and the issuer loses its disk. A retry gets the first stamp, with three copies."""

from pathlib import Path

import meshtime
from rig import Mine, ask, eventually, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 3, reach=2)
    mine.start()
    until(lambda: mine.stamp(0, "warm-up")[0].copies == 3, "both neighbours")
    (first,) = mine.stamp(0, "event", keyed=True)
    for number in (1, 2):
        key = ask("roster", "keygen", "--next", "--device", mine.devices[number])["key"]
        text("roster", "rotate", "--mine", mine.authority, f"post-{number}", key)
    alive = [word for number in range(3) for word in ("--alive", f"post-{number}")]
    text("roster", "retire", "--mine", mine.authority, "post-1", "post-2", *alive)
    mine.install(0, 1, 2)
    until(lambda: getattr(mine.client(0).stamp_all([meshtime.Event.of(b"new")])[0], "copies", 0) == 3, "the new keys")
    mine.stop(0)
    mine.wipe(0)
    mine.start(0)

    def answered() -> bool:
        (again,) = mine.client(0).stamp_all([meshtime.Event.of(b"event", retry_key="event", label="event")])
        return isinstance(again, meshtime.Stamp) and (again.id, again.copies) == (first.id, 3)

    eventually(60, answered, "the retry does not get the first stamp with three copies")
