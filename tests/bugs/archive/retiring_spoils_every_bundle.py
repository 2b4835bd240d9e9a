"""A device makes one stamp before it has the time. The archive is sealed, and that old segment is later retired.

A bundle of a much later span, all of which is in the archive, must be sound, and pass the second verifier.
With CONTROL=1 that first stamp is made once the device has the time.
"""

import subprocess
import time
from pathlib import Path

from rig import Mine, ask, confirmed, require, text, until
from rig.archives import CONTROL, command, own_cache, timeline, uploaded


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive, shelf = Mine(folder, 4, gateways=[0]), folder / "all", folder / "shelf"
    kept = mine.archives[0]
    mine.settle() if CONTROL else mine.start()
    mine.stamp(2, "the first")
    mine.settle()
    for each in range(70):
        mine.stamp(2, f"old {each}")
    until(lambda: time.sleep(2) or ask("collect", folder / "scratch", kept)["new_checkpoints"], "a checkpoint")
    text("segments", "mend", kept)
    text("collect", confirmed(archive), kept, "--keep-days", 0)
    text("seal", archive)
    text("segments", "retire", archive, confirmed(shelf), "--keep-days", 0)

    # A retired segment's span is kept in whole minutes, with one to spare. A stamp may be logged 160 s after its event.
    time.sleep(60 + 60 + 160)
    [blast] = mine.stamp(1, "blast")
    uploaded(mine, "after the blast")
    text("collect", archive, kept)
    text("seal", archive)
    span = ["--around", blast.id, "--within-s", 2]
    assert timeline(archive, *span)[0] == 0 and command("audit", archive).returncode == 0
    made = command("bundle", archive, *span, "--out", folder / "bundle")
    checked = subprocess.run(["/usr/bin/python3", "-B", "-m", "verifier.bundle", "."], cwd=folder / "bundle",
                             capture_output=True, text=True, check=False)
    require(made.returncode == 0 and checked.returncode == 0,
            f"`bundle` exits {made.returncode}: {[line for line in made.stderr.splitlines() if 'FAULT' in line]}. "
            f"The second verifier exits {checked.returncode}: {(checked.stdout + checked.stderr).splitlines()[-1:]}")
