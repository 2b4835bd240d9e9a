"""Two files of equal content are stamped. Their records are lost, and the second is renamed and tried alone."""

import json
import os
from pathlib import Path

from rig import BUILD, Mine, require, run


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start(0)
    os.chdir(folder)
    for name in "aby":
        Path(name).write_text("ALARM")
    device = ("--device", mine.devices[0])

    def ids(records: str, *words: str) -> list[str | None]:
        Path(records).mkdir()
        done = run(BUILD / "bin/meshtime", "--json", *device, "stamp", "--retry-key", "upload", "--out-dir", records,
                   *words)
        return [each.get("id") for each in json.loads(done.stdout)["stamps"]]

    first, second = ids("lost", "a", "b")
    assert first and second
    require(ids("records", "y")[0] in (second, None), "a renamed twin takes another's stamp")
