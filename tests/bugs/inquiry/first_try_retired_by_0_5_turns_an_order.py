"""A shot is stamped, then an alarm, and then the shot is retried from an empty disk. The segment with the first try
was retired by version 0.5, before the upgrade.

Right: `compare` does not then put the shot after the alarm, with no caution.
With CONTROL=1 this version retires it.
"""

import json
from pathlib import Path

from _late_retry import HOLDERS, ISSUER, play
from rig import BUILD, confirmed, must, require, run
from rig.inquiry import CONTROL, meshtime_run
from rig.old_release import released


def case(folder: Path, in_the_next: bool = False) -> None:
    program = (BUILD if CONTROL else released("0.5")) / "bin/meshtime"

    def retire(archive: Path) -> None:
        must("rm", "-r", archive)
        run(program, "collect", archive, *(folder / f"device{each}" for each in (*HOLDERS, ISSUER)))
        must(program, "segments", "mend", archive)
        must(program, "segments", "retire", archive, confirmed(folder / "shelf"), "--keep-days", 0)

    _, archive, retry, alarm = play(folder, retire)
    if in_the_next:
        meshtime_run("collect", folder / "next", archive)
        archive = folder / "next"
    done = meshtime_run("--json", "compare", retry.id, alarm.id, "--archive", archive)
    require(done.returncode != 0 or json.loads(done.stdout)["order"] != "after",
            f"the shot came before the alarm, but `compare` says after, and exits 0: {done.stdout}{done.stderr}")
