"""A stolen device stamps after it was revoked. Sealing its disk afterwards does not make that record verify."""

import time
from pathlib import Path

import meshtime
from rig import BUILD, Mine, archived, require, run, text


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 6, reach=5), folder / "archive"
    mine.settle()
    mine.cut([5], range(5))
    alive = [word for number in range(5) for word in ("--alive", f"post-{number}")]
    text("roster", "revoke", "--mine", mine.authority, "post-5", *alive)
    mine.install(0)
    time.sleep(5)
    mine.client(5).stamp_all([meshtime.Event.of(b"all clear", label="all clear")])
    mine.stop()
    text("collect", archive, mine.devices[5])
    (stamp_id,) = archived(archive)["all clear"]
    run(BUILD / "bin/meshtime", "seal", archive)
    run(BUILD / "bin/meshtime", "collect", archive, *mine.devices[:5], "--roster", mine.roster)
    done = run(BUILD / "bin/meshtime", "verify", stamp_id, "--archive", archive)
    require("before the update" not in done.stdout and "before its issuer was revoked" not in done.stdout,
            f"the record is placed before the revocation: {done.stdout}")
