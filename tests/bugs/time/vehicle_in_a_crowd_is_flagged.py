"""A vehicle whose counter leaps by 0.9 s is flagged within a minute, in heavy traffic too.

It seldom shows. With CONTROL=1, there are only three vehicles.
"""

import json
import os
from pathlib import Path

from rig import require, run
from rig.lab import LAB, write_mine
from rig.simulated import OF_LATENESS, OF_SERVICE, rows
from rig.sleepers import WORLD

SEED = int(os.environ.get("SEED", 4))
FAULTY, LEAPS_S = 13, 80
SCENARIO = f"""seed = {SEED}
duration_s = {LEAPS_S + 85}
settle_s = 60
mine = {{vehicles = {3 if os.environ.get("CONTROL") else 24}, vehicle_roads = ["road"]}}
anchor = {{where = "portal", devices = 3}}
gateways = {{where = ["portal", "main@60"]}}
load = {{stamps_per_s = 1, zipf = 0.3}}
{WORLD[WORLD.index("oscillator"):]}
[[event]]
at_s = {LEAPS_S}
do = "clock_fault"
devices = [{FAULTY}]
step_us = 900_000
for_s = 80
"""


def case(folder: Path) -> None:
    scenario = write_mine(folder, "main,portal,,210\nroad,main@210,,120", SCENARIO)
    done = run(LAB, "run", scenario, "--out", folder / "out", "--quiet", timeout_s=None)
    assert done.returncode in (0, 1), done
    print(*(line for line in done.stdout.splitlines() if line.startswith(("  note", "  promise", "promises"))),
          sep="\n")
    report = json.loads((folder / "out/report.json").read_text())
    # Real processes on a busy host may be late, but never wrong.
    others = {breach["kind"] for breach in report["broken"]} - {"unflagged"} - OF_SERVICE - OF_LATENESS
    require(not others, f"broken promises: {', '.join(sorted(others))}")
    leap_ns = int(report["start_ns"]) + LEAPS_S * 10**9
    after_s = [(int(row["true_ns"]) - leap_ns) // 10**9 for row in rows(folder / "out/flags.csv")
               if row["accused"] == str(FAULTY) != row["accuser"]]
    print("seconds from the leap to each flag:", *after_s)
    require(min(after_s, default=61) <= 60, "no neighbour flags a vehicle whose counter has leapt")
