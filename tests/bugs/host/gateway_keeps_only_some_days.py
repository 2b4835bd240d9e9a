"""A gateway gives up what a collector holds. Its devices neither send that again nor call it lost."""

import signal
from pathlib import Path

from rig import Mine, archived, ask, confirmed, eventually, require, status, text, until


def case(folder: Path) -> None:
    mine, surface = Mine(folder, 3, gateways=[0]), folder / "surface"
    kept = mine.archives[0]
    mine.settle()
    mine.stamp(2, "old")
    until(lambda: "old" in archived(kept) and status(mine.devices[2])["backlog"] == 0, "the upload")
    text("segments", "mend", kept)
    assert ask("collect", confirmed(surface), kept, "--keep-days", 1)["retired_segments"] == 0
    assert ask("collect", confirmed(surface), kept, "--keep-days", 0)["retired_segments"] == 1
    assert "no gateway's" in text("collect", kept, surface, "--keep-days", 0, code=2)
    assert "lies outside" in text("collect", kept / "inner", kept, "--keep-days", 0, code=2)
    mine.stop(0, 2, how=signal.SIGTERM)
    mine.start(0, 2)
    mine.stamp(2, "new")
    until(lambda: "new" in archived(kept), "the next upload")
    eventually(90, lambda: status(mine.devices[2])["backlog"] == 0, "the device still owes what was retired")
    require("old" not in archived(kept), "it was sent again")
    text("collect", surface, kept)
    require({"old", "new"} <= set(archived(surface)) and ask("audit", surface)["faults"] == 0, "a stamp is lost")
    require("retired" in text("collect", folder / "another", kept, code=1), "another collector is not told")
