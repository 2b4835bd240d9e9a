"""A device signs one checkpoint with its old key and then its new. Collecting both leaves an earlier seal whole."""

import time
from pathlib import Path

from rig import BUILD, Mine, ask, require, run, text

# Between a stamp's far copy, and the checkpoint that its device signs once a minute.
ROTATE_AT_S, COLLECT_AT_S = 25, 70


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 16), folder / "archive"
    mine.settle()
    time.sleep(15)
    began = time.monotonic()
    for number in range(5):
        mine.stamp(1, f"gas alarm {number}")
    time.sleep(ROTATE_AT_S)
    key = ask("roster", "keygen", "--next", "--device", mine.devices[1])["key"]
    for update in (["rotate", "post-1", key], ["retire", "post-1"]):
        text("roster", *update, "--mine", mine.authority, "--device", mine.devices[1])
        mine.install(1)
    time.sleep(max(0, began + COLLECT_AT_S - time.monotonic()))
    text("collect", archive, mine.devices[1], "--key", mine.collector)
    root = ask("seal", archive)["root"]
    text("audit", archive, "--root", root)
    text("collect", archive, *mine.devices[:5], "--key", mine.collector)
    done = run(BUILD / "bin/meshtime", "audit", archive, "--root", root)
    require(done.returncode == 0, f"the seal is broken: {done.stdout}")

    other, both = folder / "other", folder / "both"
    text("collect", other, mine.devices[0], *mine.devices[2:], "--key", mine.collector)
    text("seal", other)
    text("collect", both, archive, other)
    done = run(BUILD / "bin/meshtime", "audit", both, "--root", root)
    require(done.returncode == 0, f"two seals break each other: {done.stdout}")
