"""A fall kills two members of the datum, and seals off six devices of thirty.

In hindsight, 95% of the open side's stamps of the next minute are within 200 us, and the sealed side's within 2 ms.
"""

from pathlib import Path

from _tunnel import SECOND, START
from rig import Simulation, require, rows, text
from rig.inquiry import timeline

SEALED, LIAR = range(24, 30), 14
SCENARIO = """layout = "drive.csv"
settle_s = 60
sample_s = 10
duration_s = 440
load = {stamps_per_s = 3, zipf = 0}
oscillator = {shock_ppm = 5}
anchor = {where = "portal", devices = 3}
event = [
  {at_s = 80, do = "anchor_down"}, {at_s = 160, do = "shock", ppm = 5}, {at_s = 222, do = "shock", ppm = 5},
  {at_s = 160.5, do = "kill", most_relied_on = 2}, {at_s = 161, do = "cut", where = "drive@705", for_s = 130},
  {at_s = 170, do = "lie", how = "offset", devices = [14], offset_us = 20, ramp_ppm = 2, for_s = 100}]
"""


def tight_share(folder: Path, seed: int) -> float:
    mine, archive = folder / str(seed), folder / f"archive{seed}"
    Simulation(folder / "mine.toml", mine, "--seed", seed, "--keep-disks")
    text("collect", archive, mine / "devices", "--roster", mine / "roster", "--jobs", 1)
    text("reconcile", archive, "--jobs", 1)
    device_of = {row["id"]: int(row["device"]) for row in rows(mine / "stamps.csv")}
    widths = [(device_of[row["id"]], (int(row["hindsight_latest_ns"]) - int(row["hindsight_earliest_ns"])) / 2000)
              for row in timeline(archive, "--from", START + 160 * SECOND, "--to", START + 222 * SECOND)[0]
              if row["hindsight"] and device_of.get(row["id"], LIAR) != LIAR]
    tight = [width <= 200 for device, width in widths if device not in SEALED]
    widest = max(width for device, width in widths if device in SEALED)
    print(f"{sum(tight)} of {len(tight)} are tight, and the sealed side is within {widest:.0f} us")
    require(len(tight) > 90 and widest < 2000, f"{len(tight)} have a time, and the sealed side is {widest:.0f} us wide")
    return sum(tight) / len(tight)


def case(folder: Path) -> None:
    (folder / "drive.csv").write_text("tunnel,from,to,length_m\ndrive,portal,,870\n")
    (folder / "mine.toml").write_text(SCENARIO)
    shares = [tight_share(folder, seed) for seed in (2, 3, 4)]
    require(min(shares) >= 0.95, f"{sum(shares) / len(shares):.3f} of the open side is tight, by seed {shares}")
