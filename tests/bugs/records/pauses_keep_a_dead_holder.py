"""Four neighbours of a device are destroyed, and it stalls for 3 s every five minutes.

Its stamps get new copies on the two that are left, and so outlive it, whichever four they were.
"""

from pathlib import Path

from rig import Simulation

SCENARIO = """
duration_s = 1100
settle_s = 60
sample_s = 10
layout = "seven.csv"
load.stamps_per_s = 0
event = [
  {at_s = 60, do = "burst", devices = [3], stamps_each = 10, within_s = 1},
  {at_s = 100, do = "kill", devices = %s},
  {at_s = 300, do = "pause", devices = [3], for_s = 3},
  {at_s = 600, do = "pause", devices = [3], for_s = 3},
  {at_s = 900, do = "pause", devices = [3], for_s = 3},
  {at_s = 1050, do = "kill", devices = [3]},
]
"""


def case(folder: Path) -> None:
    (folder / "seven.csv").write_text("tunnel,from,to,length_m\nmain,portal,,180\n")
    for number, destroyed in enumerate(([0, 1, 5, 6], [0, 2, 4, 6], [1, 2, 4, 5])):
        (folder / "mine.toml").write_text(SCENARIO % destroyed)
        Simulation(folder / "mine.toml", folder / str(number)).require_promises()
