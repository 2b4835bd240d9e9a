"""A fall leaves two devices by themselves, and one of them lies. Right: the other still holds over."""

from pathlib import Path

from rig import Simulation, require, rows

SCENARIO = """layout = "drive.csv"
duration_s = 220
settle_s = 60
event = [{at_s = 70, do = "cut", where = "drive@225"},
         {at_s = 130, do = "lie", how = "offset", offset_us = 5000, ramp_ppm = 1000, devices = [9]}]
"""


def case(folder: Path) -> None:
    (folder / "drive.csv").write_text("tunnel,from,to,length_m\ndrive,portal,,270\n")
    (folder / "mine.toml").write_text(SCENARIO)
    mine = Simulation(folder / "mine.toml", folder / "out")
    last = {row["device"]: row for row in rows(mine.out / "answers.csv")}
    require(last["8"]["time_ns"], "the liar's partner has no time")
