"""A level and a bay both begin 1 m short of the decline. A raise joins that level to another, so nothing is cut off.

`plan` must refuse the near miss, or name it. With CONTROL=1 there is no bay.
"""

import os
from pathlib import Path

from rig import BUILD, require, run

LINES = """tunnel,x,y,z
decline,0,0,0
decline,1800,0,-240
upper,600,0,-80
upper,600,400,-80
raise,600,400,-80
raise,1200,400,-160
lower,1200,1,-160
lower,1200,400,-160
"""
BAY = "bay,1200,1,-160\nbay,1215,15,-160\n"


def case(folder: Path) -> None:
    (folder / "lines.csv").write_text(LINES + ("" if os.environ.get("CONTROL") else BAY))
    done = run(BUILD / "bin/meshtime-lab", "plan", folder / "lines.csv", "--out", folder / "plan")
    said = done.stdout + done.stderr
    require("1.00 m from" in said, f"it exits {done.returncode}, and says nothing of the gap: {said[:1300]}")
