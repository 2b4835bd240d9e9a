"""A file is in doubt on a full disk. Its twin is not given its id."""

import json
import os
from pathlib import Path

from rig import BUILD, Mine, ask, fill, require, run, until


def case(folder: Path) -> None:
    mine = Mine(folder, 3, disks_mb={0: 16})
    mine.start()
    os.chdir(folder)
    stamp = ("--device", mine.devices[0], "stamp", "--out-dir", ".", "--retry-key")
    for name in "ab":
        Path(name).write_text("ALARM")
    ask(*stamp, "first", "a")

    def errors(key: str, *names: str) -> list[str]:
        done = run(BUILD / "bin/meshtime", "--json", *stamp, key, *names)
        return [each.get("error", "") for each in json.loads(done.stdout)["stamps"]]

    filler = fill(mine.devices[0])
    for key in map(str, range(2000)):
        (said,) = errors(key, "a")
        if "it is signed as" in said:
            break
        if said:  # Another write met the full disk first.
            filler.unlink()
            until(lambda: errors(key, "a") == [""], "room")
            fill(mine.devices[0])
    assert said
    signed = said.split("it is signed as ")[1].split(",")[0]
    own, twin = map(str, json.loads(run(BUILD / "bin/meshtime", "--json", *stamp, key, "a", "b").stdout)["stamps"])
    require(signed in own and signed not in twin, f"a twin is given another's id: {twin}")
    filler.unlink()
    until(lambda: errors(key, "a", "b") == ["", ""], "the stamps")
