"""A sensor raises 18 alarms under version 0.5, which rings each and then keeps the last 16. The mine is upgraded.

"An alarm rings once on each gateway", so none may then be shown as having just arrived. With CONTROL=1 there are 16.
"""

import signal
import time
from pathlib import Path

from rig import BUILD, Mine, must, require, until
from rig.fleet import CONTROL, view
from rig.old_release import released, use


def case(folder: Path) -> None:
    old = released("0.5")
    use(old)
    mine = Mine(folder, 4, gateways=[0])
    mine.settle()
    for number in range(16 if CONTROL else 18):
        time.sleep(10.5 if number >= 8 else 0)  # Its ration.
        (folder / "reading").write_text(str(number))
        must(old / "bin/meshtime", "--device", mine.devices[2], "stamp", folder / "reading", "--urgent",
             "--wait-delivered", "--label", f"gas {number}", "--out", folder / f"{number}.record")
    time.sleep(20)
    mine.stop(how=signal.SIGTERM)
    use(BUILD)
    upgraded = time.monotonic()
    mine.start()
    until(lambda: mine.synchronized(0), "the gateway's time")
    time.sleep(5)
    alarms = view(mine, 0)["alarms"]
    rung = [each["label"] for each in alarms if each["age_s"] <= time.monotonic() - upgraded]
    require(not rung, f"after the upgrade, {rung} ring again as new")
