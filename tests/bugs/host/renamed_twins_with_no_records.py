"""Files of equal content are stamped under one key, and only their names could tell them apart."""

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
    wrong = []

    def ids(key: str, records: str, *words: str) -> list[str | None]:
        Path(records).mkdir()
        done = run(BUILD / "bin/meshtime", "--json", *device, "stamp", "--retry-key", key, "--out-dir", records, *words)
        return [each.get("id") for each in json.loads(done.stdout)["stamps"]]

    first, second = ids("lost", "lost", "a", "b")
    assert first and second
    if ids("lost", "again", "y")[0] not in (second, None):
        wrong.append("a renamed twin takes another's stamp")

    (own,) = ids("mixed", "mixed", "a")
    beside = run(BUILD / "bin/meshtime", "--json", *device, "stamp", "b", "--retry-key", "mixed",
                 "--out", "mixed/b.record")
    if json.loads(beside.stdout).get("id") == own:
        wrong.append("--out takes the stamp whose record is beside it")

    now = ask(*device, "capture")["at"]
    refused, issued = ids("cut", "cut", "a", "b", "--at", "0123456789abcdef:1", "--at", now)
    assert issued and not refused
    if ids("cut", "renamed", "x", "y", "--at", now)[1] not in (issued, None):
        wrong.append("a renamed twin is stamped twice")
    require(not wrong, "; ".join(wrong))
