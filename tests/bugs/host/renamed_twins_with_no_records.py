"""One of two files of equal content gets its stamp. Its record is lost, both are renamed, and they are tried again."""

import json
import os
from pathlib import Path

from rig import BUILD, Mine, ask, require, run


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start(0)
    os.chdir(folder)
    for name in "abxy":
        Path(name).write_text("ALARM")
    device = ("--device", mine.devices[0])
    now = ask(*device, "capture")["at"]

    def ids(records: str, *words: str) -> list[str | None]:
        Path(records).mkdir()
        done = run(BUILD / "bin/meshtime", "--json", *device, "stamp", "--retry-key", "upload", "--out-dir", records,
                   *words)
        return [each.get("id") for each in json.loads(done.stdout)["stamps"]]

    first, refused = ids("lost", "a", "b", "--at", now, "--at", "0123456789abcdef:1")
    assert first and not refused
    require(ids("records", "x", "y", "--at", now)[0] in (first, None), "a renamed twin is stamped twice")
