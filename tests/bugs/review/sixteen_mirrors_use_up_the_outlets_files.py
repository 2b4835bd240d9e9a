"""A gateway with 40 segments runs with the 1,024 open files that the packaged service gets. Sixteen mirrors follow it.

Right: gateways "serve 16 at once" (docs/surface.md), so none is refused.
SEGMENTS and MIRRORS set those numbers. With CONTROL=1 the gateway may open as many files as the case may.
"""

import json
import os
import subprocess
import time
from pathlib import Path

from rig import require, text
from rig.outside import CONTROL, USUAL_FILES, delivered, mirror, one_gateway


def case(folder: Path) -> None:
    mine = one_gateway(folder, *(() if CONTROL else USUAL_FILES))
    for number in range(int(os.environ.get("SEGMENTS", 40))):
        mine.stamp(2, f"reading {number}")
        text("collect", mine.archives[0], mine.devices[2], "--key", mine.collector)
        text("segments", "mend", mine.archives[0])
    archives = [folder / f"mirror{number}" for number in range(int(os.environ.get("MIRRORS", 16)))]
    for archive in archives:
        subprocess.Popen(mirror(mine, archive, "--follow", "--roster", str(mine.roster)),
                         stdout=archive.with_suffix(".out").open("w"))
        time.sleep(0.5)
    for number in range(8):
        delivered(mine, f"gas {number}")
    said = [[gateway["why"] for line in each.with_suffix(".out").read_text().splitlines()
             for gateway in json.loads(line)["lacking"] if "refuses" in gateway["why"]] for each in archives]
    refused = [each for each in said if each]
    require(not refused, f"{len(refused)} of {len(archives)} mirrors were refused, {sum(map(len, said))} times in all: "
                         f"{refused and refused[0][0][-90:]}")
