"""A new unit asks to join, beside a sound gateway that hears it itself. A faulty gateway, out of its earshot, says by
cable that each device has heard 1,024 made-up keys, and does so twice a second.

`roster pending` must show the unit, and `admit` must take its fingerprint.
With CONTROL=1 the liar speaks only for itself.
"""

import os
import shutil
import threading
import time
from pathlib import Path

from rig import Mine, ask, require, until
from rig.faulty_device import CONTROL, Cable, command, varint

KNOCKS, NEW, FAULTY = 5, 3, 8


def case(folder: Path) -> None:
    sound = [0, 1, 2, 4]
    mine = Mine(folder, 9, gateways=[0, FAULTY], voters=sound)
    mine.start(*sound)
    cable = Cable(mine, FAULTY, [0])
    until(cable.in_touch, "the cable")
    shutil.rmtree(mine.devices[NEW])
    authority = ask("roster", "show", mine.roster)["authority"]
    fingerprint = ask("--device", mine.devices[NEW], "join", "--authority", authority)["fingerprint"]
    mine.launch(NEW)

    def is_listed() -> bool:
        return fingerprint in command("--json", "--device", mine.devices[0], "roster", "pending").stdout

    def lie() -> None:
        while True:
            for _ in range(128):
                for number in sound:
                    cable.send(0, KNOCKS, varint(FAULTY if CONTROL else number) + os.urandom(8 * 32))
                time.sleep(0.004)

    until(is_listed, "the request")
    threading.Thread(target=lie, daemon=True).start()
    time.sleep(5)
    listed = 0
    for _ in range(60):
        listed += is_listed()
        time.sleep(1)
    done = command("--device", mine.devices[0], "roster", "admit", "--mine", mine.authority, fingerprint, "--name",
                   "gas-7")
    require(listed == 60 and done.returncode == 0,
            f"the unit is listed in {listed} of 60 looks. `admit` exits {done.returncode}: {done.stdout}{done.stderr}")
