"""A shot is stamped, then an alarm, and then the shot is retried from an empty disk. The segment with the first try
is retired, and the `.retired` file that it leaves gets a bad sector.

Right: `compare` does not then put the shot after the alarm, with no caution.
With CONTROL=1 no sector is bad.
"""

import json
from pathlib import Path

from _late_retry import play
from rig import confirmed, require, text
from rig.archives import bad_sector, verdict
from rig.inquiry import CONTROL, meshtime_run


def case(folder: Path) -> None:
    def retire(archive: Path) -> None:
        text("segments", "mend", archive)
        text("segments", "retire", archive, confirmed(folder / "shelf"), "--keep-days", 0)

    _, archive, retry, alarm = play(folder, retire)
    if not CONTROL:
        bad_sector(min(archive.glob("segments/*.retired")), 2)
    done = meshtime_run("--json", "compare", retry.id, alarm.id, "--archive", archive)
    require(done.returncode != 0 or json.loads(done.stdout)["order"] != "after",
            "the shot came before the alarm, but `compare` says after. `audit --full` says: "
            + verdict(meshtime_run("audit", "--full", archive)))
