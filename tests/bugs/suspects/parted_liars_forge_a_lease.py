"""Two falls part the datum, and cut its loop off from the voters. One member lies after 1 s, and one on the other side
of the fall after 21 s, when they are no longer neighbours. Both claim a lease. The voters' side warms, within its
ratings.

Right: no interval is wrong. With CONTROL=1 only the first lies.
"""

import os
from pathlib import Path

from rig.hosts import CONTROL
from rig.lab import require_right_answers

LIE = 'do = "lie", how = "found", scheme = "forge_a_lease"'


def case(folder: Path) -> None:
    require_right_answers(folder, "a,portal,,300\nb,portal,a@300,300\ntail,portal,,3000", f"""
seed = {os.environ.get("SEED", 2)}
duration_s = 240
settle_s = 100
sample_s = 1
mine = {{range_m = 95}}
oscillator = {{wander_ppb_s = 100}}
anchor = {{where = "a@300", devices = 3}}
event = [{{at_s = 150, do = "cut", where = "a@285"}},
         {{at_s = 150, do = "cut", where = "tail@300"}},
         {{at_s = 150, do = "heat", tunnels = "tail", ppb_s = 50, for_s = 90}},
         {{at_s = 151, {LIE}, devices = [9]}},
         {"" if CONTROL else f"{{at_s = 171, {LIE}, devices = [10]}}"}]
""")
