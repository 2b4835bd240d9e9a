"""Two copies of the authority each enrol a device across a cut, so `pump` and `fan` stamp under one number."""

import shutil
import signal
import time
from pathlib import Path

from rig import Mine, ask, text, until

NAMES = {4: "pump", 5: "fan"}


def merged(folder: Path) -> tuple[Mine, Path, dict[str, list[str]]]:
    """Gives the stopped mine, its archive under the merged roster, and each one's stamps, which they made in turn.

    The first of each has the same retry key.
    """
    mine = Mine(folder, 6, reach=5, voters=range(4))
    mine.start(*range(4))
    mine.settle()
    copy = shutil.copytree(mine.authority, folder / "copy")
    mine.cut((0, 1, 4), (2, 3, 5))
    for authority, side in ((mine.authority, (0, 1, 4)), (copy, (2, 3, 5))):
        new = side[-1]
        shutil.rmtree(mine.devices[new])
        key = ask("roster", "keygen", "--device", mine.devices[new])["key"]
        text("roster", "enrol", "--mine", authority, key, "--name", NAMES[new])
        for each in side:
            text("roster", "install", authority / "roster", "--device", mine.devices[each])
        mine.start(new)
    until(lambda: all(mine.client(new).now().interval for new in NAMES), "the new devices to have a time")
    ids: dict[str, list[str]] = {name: [] for name in NAMES.values()}
    for label in ("started", "stopped", "stopped", "stopped"):
        for new, name in NAMES.items():
            ids[name].append(mine.stamp(new, label, keyed=label == "started")[0].id)
            time.sleep(0.5)
    mine.stop(*NAMES)
    mine.stop(how=signal.SIGTERM)
    text("roster", "merge", "--mine", mine.authority, copy / "roster", *(f"--alive=post-{each}" for each in range(4)))
    text("collect", folder / "archive", *mine.devices, "--roster", mine.roster)
    return mine, folder / "archive", ids
