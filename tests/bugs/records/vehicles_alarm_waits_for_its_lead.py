"""A vehicle's alarm goes up from its second holder as soon as a way opens, even if the first has lost it.

Vehicles raise alarms behind a cut, and are switched off for good. One fixed device beside them then restarts with an
empty disk, 18 s before the heal. With CONTROL=1, it keeps its disk.
"""

import csv
import json
import os
from pathlib import Path

from rig import require, run
from rig.lab import LAB, write_mine
from rig.sleepers import WORLD

SEED = int(os.environ.get("SEED", 1))
TUNNELS = "main,portal,,360\nroad,main@360,,60"
RAISERS = list(range(15, 27))
HEALED_S, ENDS_S = 110, 210
SCENARIO = f"""seed = {SEED}
duration_s = {ENDS_S}
settle_s = 60
mine = {{vehicles = 24, vehicle_roads = ["road"]}}
anchor = {{where = "portal", devices = 3}}
gateways = {{where = ["portal", "main@60"]}}
load = {{stamps_per_s = 1, zipf = 0.3}}
{WORLD[WORLD.index("oscillator"):]}
[[event]]
at_s = 70
do = "cut"
where = "main@200"
for_s = {HEALED_S - 70}

[[event]]
at_s = 80
do = "burst"
devices = {RAISERS}
stamps_each = 2
urgent = true
within_s = 6

[[event]]
at_s = 90
do = "kill"
devices = {RAISERS}

[[event]]
at_s = 91
do = "kill"
devices = [12]
disk = "{"kept" if os.environ.get("CONTROL") else "empty"}"
for_s = 1
"""


def case(folder: Path) -> None:
    scenario = write_mine(folder, TUNNELS, SCENARIO)
    done = run(LAB, "run", scenario, "--out", folder / "out", "--quiet", timeout_s=None)
    assert done.returncode in (0, 1), done
    start_ns = int(json.loads((folder / "out/report.json").read_text())["start_ns"])
    with open(folder / "out/stamps.csv", newline="") as table:
        alarms = [row for row in csv.DictReader(table) if row["urgent"] == "1" and row["copies"] == "3"]
    assert len(alarms) > len(RAISERS), done.stdout
    delays = sorted(round(((int(row["archived_ns"]) - start_ns) / 1e9 if row["archived_ns"] else ENDS_S) - HEALED_S)
                    for row in alarms)
    print("seconds from the heal to an archive:", *delays)
    require(delays[-1] <= 30, f"an alarm with three copies took {delays[-1]} s or more from the heal to an archive")
