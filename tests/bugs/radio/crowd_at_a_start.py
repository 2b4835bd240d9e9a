"""Thirty sound devices in one room are switched on. The gateway calls none of them silent."""

import json
import time
from pathlib import Path

from rig import BUILD, Mine, require, run

SIZE = 30


def case(folder: Path) -> None:
    mine = Mine(folder, SIZE, reach=SIZE, gateways=[0])
    mine.start()
    began = time.monotonic()
    wrong: dict[str, int] = {}
    while time.monotonic() < began + 90:
        said = json.loads(run(BUILD / "bin/meshtime", "--json", "--device", mine.devices[0], "mine").stdout)
        for finding in said["findings"]:
            if finding["kind"] in ("silent", "cut_off"):
                wrong.setdefault(json.dumps(finding), round(time.monotonic() - began))
        time.sleep(2)
    assert all(daemon.poll() is None for daemon in mine.running.values())
    require(not wrong, f"sound devices are called silent: {wrong}")
