"""A stolen gateway stamps after it was revoked. Sealing its archive afterwards does not make that record sound."""

import json
import shutil
import time
from contextlib import ExitStack
from pathlib import Path

from rig import BUILD, Bridge, Mine, archived, require, run, status, text, until


def case(folder: Path) -> None:
    mine, copy = Mine(folder, 6, reach=5, gateways=[5], anchors=[0, 1, 2]), folder / "copy"
    with ExitStack() as feeds:
        for number in range(3):
            feeds.enter_context(Bridge(mine.devices[number]))
        mine.settle()
        until(lambda: status(mine.devices[5])["true_earliest_ns"], "true time")
        mine.cut([5], range(5))
        alive = [word for number in range(5) for word in ("--alive", f"post-{number}")]
        text("roster", "revoke", "--mine", mine.authority, "post-5", *alive)
        time.sleep(5)
        (stamp,) = mine.stamp(5, "all clear")
        until(lambda: "all clear" in archived(mine.archives[5]), "the stamp in its own archive")
        mine.stop()
    shutil.copytree(mine.archives[5], copy)
    verify = (BUILD / "bin/meshtime", "--json", "verify", stamp.id, "--archive", copy, "--roster", mine.roster)
    void = run(*verify)
    assert void.returncode == 1 and "revoked" in void.stdout + void.stderr, void
    text("seal", copy)
    done = run(*verify)
    require(done.returncode == 1 or json.loads(done.stdout)["in_doubt"],
            f"a seal from after the revocation made the record sound: {done.stdout}")
