"""A shot is stamped, then an alarm, and then the shot is retried from an empty disk. The issuer is later stolen, and
revoked through its last stamp. That cover stops at the empty disk, so the first try is in doubt.

Right: `compare` does not then put the shot after the alarm, with no caution.
CONTROL=1 covers all of its records.
"""

import json
from pathlib import Path

from _late_retry import ISSUER, play
from rig import ask, require, text
from rig.inquiry import CONTROL, meshtime_run, timeline


def case(folder: Path) -> None:
    mine, archive, retry, alarm = play(folder)
    assert ask("compare", retry.id, alarm.id, "--archive", archive)["order"] == "before"
    text("roster", "revoke", ISSUER, "--mine", mine.authority, "--archive", archive,
         *(["--all"] if CONTROL else ["--through", retry.id]))
    done = meshtime_run("--json", "compare", retry.id, alarm.id, "--archive", archive, "--roster", mine.roster)
    cautions = [row["caution"] for row in timeline(archive, "--roster", mine.roster)[0] if row["id"] == retry.id]
    require(done.returncode != 0 or json.loads(done.stdout)["order"] != "after" or any(cautions),
            "the shot came before the alarm. Now `compare` says after, and the retry's row has no caution")
