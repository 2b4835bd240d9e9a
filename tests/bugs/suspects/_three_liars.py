"""Vehicles pass a crossing whose own device is dead. Each of three arms has a liar, 120 m in, and no fixed device hears
two of them. With CONTROL=1 there are two liars.
"""

import os

from rig.hosts import CONTROL

TUNNELS = "main,portal,,480\nn,main@300,,180\ns,main@300,,180"
VEHICLES = range(29, 37)


def scenario(surveyed: bool) -> str:
    return f"""
seed = {os.environ.get("SEED", 1)}
duration_s = 1200
settle_s = 40
sample_s = 1
mine = {{range_m = 149, vehicles = 8, vehicle_speed_m_s = 2}}
roster = {{surveyed = {int(surveyed)}}}
anchor = {{where = "portal", devices = 3}}
event = [{{at_s = 1, do = "kill", devices = [10]}},
         {{at_s = 40, do = "lie", how = "edge", devices = {[14, 20] if CONTROL else [14, 20, 26]}}}]
"""
