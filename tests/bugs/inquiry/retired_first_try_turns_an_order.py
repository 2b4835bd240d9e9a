"""A shot is stamped, then an alarm, and then the shot is retried from an empty disk. The segment with the first try
is retired, as every segment is in time, and the next one is not.

Right: `compare` does not then put the shot after the alarm, with no caution.
CONTROL=1 retires nothing.
"""

import json
from pathlib import Path

from _late_retry import play
from rig import confirmed, require, text
from rig.inquiry import CONTROL, meshtime_run, timeline


def case(folder: Path) -> None:
    def retire(archive: Path) -> None:
        text("segments", "mend", archive)
        if not CONTROL:
            text("segments", "retire", archive, confirmed(folder / "shelf"), "--keep-days", 0)

    _, archive, retry, alarm = play(folder, retire)
    done = meshtime_run("--json", "compare", retry.id, alarm.id, "--archive", archive)
    listed, listing = timeline(archive, "--around", alarm.id)
    require(done.returncode != 0 or json.loads(done.stdout)["order"] != "after",
            f"the shot came before the alarm, but `compare` says after. The timeline exits {listing.returncode}, "
            f"with {[(row['label'], row['caution']) for row in listed]}")
