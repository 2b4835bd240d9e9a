"""A sensor raises 18 alarms under version 0.5, which rings each and then keeps the last 16. A new era begins, and
later the gateway is upgraded. (Alarms of any age that have left the board take the same path.)

"An alarm rings once on each gateway", so none may then be shown as having just arrived. With CONTROL=1 there is no
new era.
"""

import signal
import time
from pathlib import Path

from rig import BUILD, Mine, must, require, text, until
from rig.fleet import CONTROL, say, view
from rig.old_release import released, use


def case(folder: Path) -> None:
    old = released("0.5")
    use(old)
    mine = Mine(folder, 4, gateways=[0])
    mine.settle()
    for number in range(18):
        time.sleep(10.5 if number >= 8 else 0)  # Its ration.
        (folder / "reading").write_text(str(number))
        must(old / "bin/meshtime", "--device", mine.devices[2], "stamp", folder / "reading", "--urgent",
             "--wait-delivered", "--label", f"gas {number}", "--out", folder / f"{number}.record")
    if not CONTROL:
        era = mine.client(0).now().era_name
        text("--device", mine.devices[0], "roster", "new-era", "--mine", mine.authority)
        until(lambda: mine.synchronized() and mine.client(0).now().era_name != era, "the new era")
    time.sleep(20)
    mine.stop(how=signal.SIGTERM)
    use(BUILD)
    upgraded = time.monotonic()
    mine.start()
    until(lambda: mine.synchronized(0), "the gateway's time")
    time.sleep(10)
    alarms = view(mine, 0)["alarms"]
    say([(each["label"], each["age_s"], each["delay_s"]) for each in alarms])
    rung = [each["label"] for each in alarms if each["age_s"] <= time.monotonic() - upgraded]
    require(not rung, f"after the upgrade, {rung} ring again as new")
