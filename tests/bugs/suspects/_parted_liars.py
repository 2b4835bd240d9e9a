"""Two falls part the datum, and cut its loop off from the voters. One member lies after 1 s, and one on the other side
of the fall after 21 s, when they are no longer neighbours. Both claim a lease and a quorum. The voters' side warms,
within its ratings. With CONTROL=1 only the first lies.
"""

import os

from rig.hosts import CONTROL

TUNNELS = "a,portal,,300\nb,portal,a@300,300\ntail,portal,,3000"


def scenario(liar: int = 9, dead: int | None = None, scheme: str = "forge_a_lease") -> str:
    """The members are 8 to 11, and the fall is just past `liar`."""
    lie = f'do = "lie", how = "found", scheme = "{scheme}"'
    offsets = ("offset_us = 100, ", "offset_us = -100, ") if scheme == "pull_members_apart" else ("", "")
    return f"""
seed = {os.environ.get("SEED", 2)}
duration_s = 240
settle_s = 100
sample_s = 1
mine = {{range_m = 95}}
oscillator = {{wander_ppb_s = 100}}
anchor = {{where = "a@300", devices = 3}}
event = [{{at_s = 150, do = "cut", where = "a@{30 * liar + 15}"}},
         {{at_s = 150, do = "cut", where = "tail@300"}},
         {{at_s = 150, do = "heat", tunnels = "tail", ppb_s = 50, for_s = 90}},
         {{at_s = 151, {lie}, {offsets[0]}devices = [{liar}]}},
         {"" if CONTROL else f"{{at_s = 171, {lie}, {offsets[1]}devices = [{liar + 1}]}},"}
         {f'{{at_s = 185, do = "kill", devices = [{dead}]}}' if dead else ""}]
"""
