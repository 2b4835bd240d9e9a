"""Measures what the inquiry's commands prove, and how fast.

Usage: python3 bench/inquiry.py FOLDER THREADS [backdating|tracing|order|speed]...
It simulates mines in FOLDER, which must be new, and needs `ninja -C build bench_inquest` first.
"""

import csv
import json
import random
import re
import resource
import shutil
import statistics
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
FOLDER, THREADS = Path(sys.argv[1]), sys.argv[2]
FALL = """
[[event]]
at_s = {at_s}
do = "kill"
where = "{where}"
radius_m = 40

[[event]]
at_s = {at_s}
do = "cut"
where = "{where}"
"""


def run(program: str, *words: object) -> str:
    folder = ROOT / ("build/bench" if program.startswith("bench_") else "build/bin")
    done = subprocess.run([folder / program, *map(str, words)], capture_output=True, text=True, check=False)
    assert done.returncode in (0, 1), done.stderr
    return done.stdout


def collected(scenario: Path, name: str) -> Path:
    """The folder of a simulated run, whose disks have been collected into its `archive`."""
    mine = FOLDER / name
    run("meshtime-lab", "sim", scenario, "--keep-disks", "--threads", THREADS, "--out", mine, "--quiet")
    run("meshtime", "collect", mine / "archive", mine / "devices", "--roster", mine / "roster", "--jobs", THREADS)
    shutil.rmtree(mine / "devices")
    return mine


def issued(mine: Path, burst: bool) -> list[str]:
    with (mine / "stamps.csv").open(newline="") as file:
        return [row["id"] for row in csv.DictReader(file)
                if row["issued_ns"] and row["status"] == "synchronized" and int(row["burst"]) == burst]


def backdating() -> None:
    for name in ("one-tunnel", "field-tunnel"):
        mine = collected(ROOT / f"scenarios/{name}.toml", name)
        for burst in (False, True):
            ids = issued(mine, burst)
            said = [json.loads(run("meshtime", "--json", "verify", each, "--archive", mine / "archive"))
                    for each in random.Random(1).sample(ids, min(200, len(ids)))]
            vouched = [each for each in said if not each["issuers_word"]]
            late = sorted(int(each["neighbours"]["most_backdated_ns"]) / 1e6 for each in vouched)
            wider = [(int(each["neighbours"]["latest_ns"]) - int(each["neighbours"]["earliest_ns"]))
                     / (int(each["latest_ns"]) - int(each["earliest_ns"])) for each in vouched]
            print(f"{name}{', its blast' * burst}: {len(vouched)} of {len(said)} vouched for; backdating median "
                  f"{statistics.median(late):.1f} ms, p99 {late[len(late) * 99 // 100]:.0f} ms; "
                  f"neighbours' bounds {statistics.median(wider):.2f} times as wide")


def tracing() -> None:
    text = (ROOT / "scenarios/field-tunnel.toml").read_text().replace('layout = "', f'layout = "{ROOT}/scenarios/')
    [(at_s, where)] = re.findall(r'at_s = (\d+)\ndo = "burst"\nwhere = "(.*)"', text)
    (FOLDER / "fall.toml").write_text(text + FALL.format(at_s=int(at_s) + 5, where=where))
    mine = collected(FOLDER / "fall.toml", "fall")
    buried = json.loads(run("meshtime", "--json", "audit", mine / "archive", "--jobs", THREADS))["missing_disks"]
    print(f"With {len(buried)} devices buried:")
    print(run("bench_inquest", mine, mine / "archive", 1, 1000, THREADS), end="")


def order() -> None:
    mine = collected(ROOT / "scenarios/six-hours-small.toml", "six-hours")
    print(run("bench_inquest", mine, mine / "archive", 10**6, 0, THREADS), "After reconcile:", sep="")
    run("meshtime", "reconcile", mine / "archive", "--jobs", THREADS)
    print(run("bench_inquest", mine, mine / "archive", 10**6, 0, THREADS), end="")


def speed() -> None:
    def cpu_s() -> float:
        return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    archive = collected(ROOT / "bench/lone-stamps.toml", "lone") / "archive"
    for _ in range(3):
        began, used = time.monotonic(), cpu_s()
        records = json.loads(run("meshtime", "--json", "audit", archive, "--jobs", THREADS))["records"]
        took, used = time.monotonic() - began, cpu_s() - used
        print(f"audit: {records} records, {records / took:.0f} a second on {used / took:.1f} cores, "
              f"{used / records * 1e6:.0f} us of CPU each")
    began, page = time.monotonic(), FOLDER / "lone/timeline.html"
    run("meshtime", "timeline", archive, "--html", page, "--jobs", THREADS)
    print(f"timeline: {time.monotonic() - began:.1f} s, for a page of {page.stat().st_size / 1e6:.0f} MB")


FOLDER.mkdir(parents=True)
for part in (backdating, tracing, order, speed):
    if part.__name__ in sys.argv[3:] or not sys.argv[3:]:
        part()
