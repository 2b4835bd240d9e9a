"""As merge_hides_a_replaced_gateways_end.py, but the gateway's key was rotated between the backup and the fall.

Right (docs/formats-roster.md, What a merge keeps): "Keys keep their dates", so a timeline of the fall still exits 1.
With CONTROL=1 they are merged from the folder that replaced the unit.
"""

import time
from pathlib import Path

import merge_hides_a_replaced_gateways_end as plain
from rig import Mine, ask
from rig.fleet import change, spread


def rotate(mine: Mine) -> None:
    change(mine, 1, "rotate", "post-6", ask("roster", "keygen", "--next", "--device", mine.devices[6])["key"])
    spread(mine)
    time.sleep(3)
    change(mine, 1, "retire", "post-6")
    spread(mine)
    mine.settle()


def case(folder: Path) -> None:
    plain.case(folder, rotate)
