"""No margin shows as a parent's lease ends, and both verifiers derive the stamps of that instant."""

from collections import defaultdict
from pathlib import Path
from statistics import median

from rig import BUILD, SOURCE, Simulation, require, require_rate, rows, run, text

from _timeline import START_NS

HOSTS = Path(__file__).with_name("_hosts.toml")
ONE_HAND_OVER = ("--set", "duration_s=205")
CALM_S, RESTARTS_S = 80, 100


def judge(mine: Simulation) -> None:
    widths = defaultdict(list)
    for row in rows(mine.out / "answers.csv"):
        if row["earliest_ns"]:
            widths[(int(row["true_ns"]) - START_NS) / 1e9].append(int(row["latest_ns"]) - int(row["earliest_ns"]))
    calm = max(median(each) for at_s, each in widths.items() if CALM_S < at_s <= RESTARTS_S)
    peak, at_s = max((median(each), at_s) for at_s, each in widths.items() if at_s > RESTARTS_S)
    require(peak <= 1.5 * calm, f"the middle device is {peak / calm:.1f} times as wide at {at_s:.1f} s")


def case(folder: Path) -> None:
    require_rate(HOSTS, folder, range(201, 207), *ONE_HAND_OVER, "--set", "sample_s=0.25", misses=1, judge=judge)

    mine = Simulation(HOSTS, folder / "stamps", *ONE_HAND_OVER, "--set", "load.stamps_per_s=4", "--keep-disks")
    mine.require_promises()
    text("collect", folder / "archive", *(mine.out / "devices").iterdir(), "--roster", mine.out / "roster")
    for command in ((BUILD / "bin/meshtime", "bundle", folder / "archive", "--out"),
                    ("env", "-C", SOURCE, "/usr/bin/python3", "-B", "-m", "verifier.bundle")):
        done = run(*command, folder / "bundle")
        require(done.returncode == 0, f"stamps of a hand-over do not verify: {done.stdout} {done.stderr}")
