"""`pump` and `fan` were enrolled under one number on two sides of a cut, and the rosters were merged.

Right: `explain` and `trace` name the issuer of a stamp of the renumbered one, as `verify` does.
CONTROL=1 asks about the one that kept its number.
"""

import sys
from pathlib import Path

from rig import SOURCE, ask, require
from rig.inquiry import CONTROL, meshtime_run

sys.path.append(str(SOURCE / "tests/bugs/inquiry"))
from _one_number import merged  # noqa: E402


def case(folder: Path) -> None:
    _, archive, ids = merged(folder)
    name = "pump" if CONTROL else "fan"
    assert ask("verify", ids[name][1], "--archive", archive)["device_name"] == name
    lines = [" ".join(line.split()) for command in ("explain", "trace")
             for line in meshtime_run(command, ids[name][1], "--archive", archive).stdout.splitlines()
             if line.startswith(("Stamp ", "Issuer "))]
    require(all(f"({name})" in line for line in lines), f"of a stamp by {name}, they say {lines}")
