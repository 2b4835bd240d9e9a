"""The rated chip of one host reads an hour and a half ahead for a few seconds, and later stays five seconds ahead.

Right: its neighbours' chips exclude a pause, so its daemon goes on giving the time. With CONTROL=1 the chip is sound.
"""

import time
from pathlib import Path

from rig import Mine, require, status
from rig.chips import CHIPS, CONTROL, add_chip, hide_chips


def case(folder: Path) -> None:
    ahead_s = 0
    hide_chips()
    add_chip("rtc0")
    add_chip("wild", lambda: time.time() + ahead_s)
    (CHIPS / "wild").unlink()
    own = CHIPS.with_name("own")
    own.mkdir()
    (own / "rtc0").symlink_to(CHIPS.with_name("wild"))
    mine = Mine(folder, 5, reach=4, init=["--calendar", "battery"])
    mine.launch(0, "unshare", "--mount", "sh", "-c", f'mount --bind {own} {CHIPS} && exec "$@"', "sh")
    mine.start()
    mine.settle()
    time.sleep(10)
    boot = mine.client(0).capture().boot
    for wrong_s, seconds in ((5_400, 4), (0, 15), (5, 30)):
        ahead_s = 0 if CONTROL else wrong_s
        for _ in range(seconds):
            time.sleep(1)
            said = status(mine.devices[0])
            require(said["status"] == "synchronized", f"it is {said['status']}: {said['reason']}")
    require(mine.client(0).capture().boot == boot, "it has started again")
