"""Ten devices with battery calendars and no feed run as processes, and all lose their power for a minute. They stamp
as they come up, before they have a time, and `reconcile` dates those stamps.

Right: each gap across the blackout has the basis `calendars`, which is the only sign of what it rests on.
CONTROL=1 has them stamp a minute later.
"""

from collections import Counter
from pathlib import Path

from rig import BUILD, ask, require, rows, run, text
from rig.inquiry import CONTROL


def case(folder: Path) -> None:
    (folder / "drive.csv").write_text("tunnel,from,to,length_m\ndrive,portal,,270\n")
    (folder / "mine.toml").write_text(f"""layout = "drive.csv"
settle_s = 60
duration_s = 400
event = [{{at_s = 100, do = "burst", devices = [0], stamps_each = 1}}, {{at_s = 120, do = "kill", for_s = 60}},
         {{at_s = {240 if CONTROL else 180}, do = "burst", stamps_each = 20, within_s = 6}}]
""")
    mine, archive = folder / "mine", folder / "archive"
    done = run(BUILD / "bin/meshtime-lab", "run", folder / "mine.toml", "--out", mine, "--speed", 4, timeout_s=None)
    assert done.returncode in (0, 1), done.stdout + done.stderr
    text("collect", archive, mine / "devices", "--roster", mine / "roster")
    text("reconcile", archive)
    before, *after = (row["id"] for row in rows(mine / "stamps.csv") if row["issued_ns"])
    bases = Counter(ask("compare", before, each, "--archive", archive)["basis"] for each in after)
    assert bases["calendars"], bases
    require(bases.keys() <= {None, "calendars"}, f"the gaps across the blackout have the bases {dict(bases)}")
