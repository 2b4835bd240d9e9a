"""Survey points are titled `Easting (ftUS)` and so on. `plan` must not take them for metres.

With CONTROL=1 the titles have `(ft)`.
"""

import os
from pathlib import Path

from rig import BUILD, require, run


def case(folder: Path) -> None:
    for unit in ["ft"] if os.environ.get("CONTROL") else ["ftUS", "usft", "US survey foot", "foot", "yd"]:
        (folder / "lines.csv").write_text(f"tunnel,Easting ({unit}),Northing ({unit}),Elevation ({unit})\n"
                                          "decline,0,0,0\ndecline,1780,0,-248\nlevel,890,0,-124\nlevel,890,410,-124\n")
        done = run(BUILD / "bin/meshtime-lab", "plan", folder / "lines.csv", "--out", folder / unit)
        require(done.returncode == 2 or "2207 m" not in done.stdout, f"2,207 {unit} are planned as 2,207 m")
