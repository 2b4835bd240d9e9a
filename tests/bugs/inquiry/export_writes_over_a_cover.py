"""Two covered records of a revoked device are exported under one name, which sets the first aside.

Right: the first still verifies. CONTROL=1 gives the second a name of its own.
"""

from pathlib import Path

from _stamped import stamped_archive
from rig import require, text
from rig.inquiry import CONTROL, meshtime_run, timeline


def case(folder: Path) -> None:
    mine, archive = stamped_archive(folder, 15)
    text("roster", "revoke", "post-4", "--mine", mine.authority, "--archive", archive, "--all", "--new-era",
         *(f"--alive=post-{each}" for each in range(4)))
    first, second, _ = timeline(archive, "--devices", "post-4")[0]
    for row, name in ((first, "shot"), (second, "other" if CONTROL else "shot")):
        text("export", archive, row["id"], "--roster", mine.roster, "--out", folder / f"{name}.record")
    for record in folder.glob("*.record"):
        done = meshtime_run("verify", record, "--roster", mine.roster)
        require(done.returncode == 0, f"{record.name} is now {done.stdout.splitlines()[0]}")
