"""Under one retry key, a stamp counts whatever has become of its file's name or of its record's."""

import json
from pathlib import Path

from rig import BUILD, Mine, require, run


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start(0)

    def stamp(key: str, **contents: str) -> list[dict[str, str]]:
        (folder / key).mkdir(exist_ok=True)
        for name, content in contents.items():
            (folder / name).write_text(content)
        done = run(BUILD / "bin/meshtime", "--json", "--device", mine.devices[0], "stamp", "--retry-key", key,
                   "--out-dir", folder / key, *(folder / name for name in contents))
        return list(json.loads(done.stdout)["stamps"])

    assert "id" in stamp("changed", north="ALARM", south="OK")[0]
    require("id" not in stamp("changed", north="CLEAR", south="ALARM")[1], "an alarm gets another's earlier stamp")

    assert "id" in stamp("rotated", a="OK", b="OK")[1]
    require("id" not in stamp("rotated", a="OK", b="LOW", c="OK")[2], "a rotated file is stamped twice")

    first = stamp("renamed", east="OK", wset="OK")[1]["id"]
    (folder / "renamed/wset.record").rename(folder / "renamed/west.record")
    require(stamp("renamed", east="OK", west="OK")[1].get("id") == first, "a file loses the record that moved with it")

    (long,) = stamp("long", **{"n" * 250: "OK"})
    require("meshtime get 0-" in long["error"], f"a stamp is issued, and its id is not told: {long}")
