"""Every device is sound during a blast at 71 s. Later, some rewrite their own journals, which no archive has yet.

Each claims a link to the issuer at the other end. Each needs only its own key and disk, and one moment.
"""

import shutil
from pathlib import Path

import meshtime
from rig import SOURCE, Simulation, must, require, rows, text

SEED, LAST, LIE_NS = 1, 23, 25_000
SCENARIO = f"""seed = {SEED}
layout = "drive.csv"
settle_s = 60
duration_s = 215
anchor = {{where = "portal", devices = 3}}
load = {{stamps_per_s = 0}}
oscillator = {{shock_ppm = 5}}
power = {{}}
radio = {{bit_rate = 250_000, max_frame_bytes = 116, overhead_bytes = 17, timestamps = "mac", channels = 16}}
event = [{{at_s = 71, do = "burst", stamps_each = 6, within_s = 0.1}}]
"""


def judge(folder: Path, *chosen: str, with_trails: bool, surveyed: bool = True, other: int = 0) -> None:
    """The gap must hold the true one, and so must that with trails if it is asked for."""
    (folder / "drive.csv").write_text(f"tunnel,from,to,length_m\ndrive,portal,,{30 * LAST}\n")
    (folder / "mine.toml").write_text(SCENARIO)
    Simulation(folder / "mine.toml", folder / "mine", "--keep-disks", "--set", f"roster.surveyed={int(surveyed)}")
    stamps = {int(row["device"]): row for row in rows(folder / "mine/stamps.csv") if row["issued_ns"]}
    # The issuer with the lower number in the roster is the ruler.
    far, near = sorted((other, LAST), key=lambda device: int(stamps[device]["id"].split("-")[0]))
    gap = int(stamps[near]["true_ns"]) - int(stamps[far]["true_ns"])
    wrong = []
    plots: dict[str, list[int]] = {"nobody": [], "one neighbour": [abs(near - 1)],
                                   "two neighbours": [abs(near - 1), abs(near - 2)], "the near issuer": [near],
                                   "the far issuer": [far], "both issuers": [near, far],
                                   "a whole neighbourhood": [*range(LAST - 4, LAST + 1)]}
    for who in ("nobody", *chosen):
        forgers = plots[who]
        mine = shutil.copytree(folder / "mine", folder / who)
        lies = [(each, far, LIE_NS) for each in forgers if each != far]
        lies += [(far, each, -LIE_NS - 8000) for each in {near, *forgers} - {far} if far in forgers]
        for forger, about, lie_ns in lies:
            must("env", f"PYTHONPATH={SOURCE}", "/usr/bin/python3", "-B", Path(__file__).with_name("_invent_a_link.py"),
                 mine, SEED, forger, about, lie_ns)
        text("collect", archive := mine / "archive", mine / "devices", "--roster", mine / "roster")
        found = meshtime.compare(stamps[far]["id"], stamps[near]["id"], archive=archive)
        assert forgers or ((found.with_trails_least_ns is not None or not surveyed) and not found.in_doubt), found
        gaps = {found.basis: (found.gap_least_ns, found.gap_most_ns)}
        if with_trails:
            gaps["trails"] = found.with_trails_least_ns, found.with_trails_most_ns
        wrong += [f"with trails forged by {who} it is {least} to {most} ns, by {basis}"
                  for basis, (least, most) in gaps.items()
                  if least is not None and most is not None and not found.in_doubt and not least <= gap <= most]
    require(not wrong, f"the true gap of {gap} ns is missed, with no doubt raised: {'; '.join(wrong)}")
