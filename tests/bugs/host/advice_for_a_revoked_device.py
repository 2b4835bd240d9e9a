"""What `status` advises a revoked device, followed to the letter, brings it back with its records kept."""

import shutil
from pathlib import Path

from rig import Mine, archived, ask, eventually, require, status, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4)
    mine.settle()
    mine.stamp(4, "before")
    device = mine.devices[4]
    text("roster", "revoke", "--mine", mine.authority, "post-4", "--device", mine.devices[0])
    mine.install(0, 4)
    until(lambda: "revoked" in str(status(device)["reason"]), "the device to hear of it")
    advice = status(device)["advice"]
    require("empty its folder" in advice, f"`keygen` gives the revoked key again, but the advice is: {advice}")

    mine.stop(4)
    text("collect", folder / "archive", device)
    shutil.rmtree(device)
    text("roster", "enrol", "--mine", mine.authority, ask("roster", "keygen", "--device", device)["key"])
    mine.install(0, 4)
    mine.start(4)
    eventually(150, lambda: mine.synchronized(4), "it does not come back")
    require("before" in archived(folder / "archive"), "its records are lost")
