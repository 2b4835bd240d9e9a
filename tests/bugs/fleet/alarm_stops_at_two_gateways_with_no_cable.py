"""The cable from the portal is cut. Three deep gateways still have each other, and the radio is sound.

An alarm beside them counts as delivered, so the portal must show it within 30 s. With CONTROL=1 nothing is cut.
"""

import time
from pathlib import Path

from rig import Mine, eventually, must, until
from rig.fleet import CONTROL, kinds, raise_alarm, say, shows


def case(folder: Path) -> None:
    mine = Mine(folder, 16, gateways=[0, 9, 11, 15])
    mine.settle()
    until(lambda: "gateway_out_of_touch" not in kinds(mine, 0), "the cable")
    if not CONTROL:
        must("nft", "add table ip cable; add chain ip cable cuts { type filter hook input priority 0; }; "
             "add rule ip cable cuts ip saddr 127.0.2.1 drop; add rule ip cable cuts ip daddr 127.0.2.1 drop")
    for label in "at once", "later":
        alarm = raise_alarm(mine, 14, label)
        say("delivered")
        eventually(30, lambda: shows(mine, 0, alarm), f"the portal does not show a delivered alarm ({label})")
        say("shown")
        time.sleep(15)
