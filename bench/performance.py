"""Runs a long list of simulations, prints their figures and misses, and draws OUT/half-width.png.

    /usr/bin/python3 bench/performance.py OUT [--list]

A run whose folder is already in OUT is not repeated. It needs python3-matplotlib, and about 30 CPU-hours in all.
"""

import argparse
import csv
import json
import shlex
import statistics
import subprocess
from collections import defaultdict
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
LAB = ROOT / "build/bin/meshtime-lab"
SEEDS = (601, 602, 603)
ON_EACH_SEED = ("working-mine", "working-accident", "working-blackout", "working-district", "rolling-upgrade",
                "field", "reference", "field-accident", "field-tunnel", "one-tunnel", "like-chrony", "wide-links",
                "slow-radio", "upkeep", "restarts", "blackouts", "no-calendars", "lost-half", "rock-fall",
                "faults/refound", "faults/hush", "faults/split", "faults/bend-anchored")
ON_ONE_SEED = ("collapse", "liars", "no-master", "congestion", "gateways", "anchor-returns", "six-hours-small")
BIASES_US = (0.5, 2, 5, 20)
FIGURES = ("violations", "half_width_p99_us", "group_half_width_p99_us", "limit_p99_us", "worst_device_us",
           "spread_p99_us", "anchored_error_p99_us", "most_tight_s", "time_frames_per_s", "time_bytes_per_s",
           "stamp_wait_p99_ms", "burst_wait_p99_ms", "three_copies_share", "holdover_share",
           "current_p50_ma", "current_p99_ma")
# Each step keeps those before it, so the differences add up to the whole.
CAUSES = {
    "queueing": ["radio.background_load=0", "load.stamps_per_s=0"],
    "loss": ["radio.loss=0"],
    "shock": ["oscillator.shock_ppm=0"],
    "wander": ["oscillator.wander_ppb_s=0", "oscillator.vehicle_wander_ppb_s=0"],
    "jitter": ["radio.jitter_us=0"],
    "bias": ["radio.bias_us=0", "radio.bad_link_share=0"],
}
SHORT = ["event=[]", "duration_s=240", "settle_s=120"]


def command(scenario: str, seed: int, *settings: str) -> list[str]:
    return [scenario, "--seed", str(seed), *(word for setting in settings for word in ("--set", setting))]


def runs() -> dict[str, list[str]]:
    planned = {f"{Path(name).name}-{seed}": command(name, seed) for name in ON_EACH_SEED for seed in SEEDS}
    planned |= {f"{name}-{SEEDS[0]}": command(name, SEEDS[0]) for name in ON_ONE_SEED}
    for bias in BIASES_US:
        planned[f"bias-{bias}"] = command("reference", SEEDS[0], *SHORT, f"radio.bias_us={bias}")
    planned["with-all"] = command("reference", SEEDS[0], *SHORT)
    removed: list[str] = []
    for cause, settings in CAUSES.items():
        removed += settings
        planned[f"without-{cause}"] = command("reference", SEEDS[0], *SHORT, *removed)
    return planned


def report(folder: Path) -> dict[str, Any]:
    figures: dict[str, Any] = json.loads((folder / "report.json").read_text())
    return figures


def draw(out: Path) -> None:
    from matplotlib import pyplot  # type: ignore[import]

    figure, (by_depth, by_bias) = pyplot.subplots(1, 2, figsize=(11, 4), layout="constrained")
    depths: dict[int, list[dict[str, str]]] = defaultdict(list)
    with (out / f"reference-{SEEDS[0]}" / "devices.csv").open() as file:
        for row in csv.DictReader(file):
            if row["vehicle"] == "0":
                depths[int(row["depth"])].append(row)
    for column, label in (("half_width_p90_us", "p90 half-width"), ("limit_us", "limit")):
        means = [statistics.mean(float(row[column]) for row in depths[depth]) for depth in sorted(depths)]
        by_depth.plot(sorted(depths), means, label=label)
    by_depth.set(xlabel="radio hops from the datum", ylabel="µs, mean over devices", ylim=(0, 210))

    reports = [report(out / f"bias-{bias}") for bias in BIASES_US]
    for figure_name, label in (("half_width_p99_us", "p99 half-width"), ("limit_p99_us", "limit")):
        by_bias.loglog(BIASES_US, [each[figure_name] for each in reports], marker="o", label=label)
    by_bias.set(xlabel="bias_us", ylabel="µs")
    by_bias.set_xticks(BIASES_US, [str(bias) for bias in BIASES_US])
    by_bias.set_yticks((30, 100, 200, 500, 1000), ("30", "100", "200", "500", "1000"))
    for axes in (by_depth, by_bias):
        axes.axhline(200, color="grey", linestyle=":", label="200 µs")
        axes.legend()
    figure.savefig(out / "half-width.png", dpi=90)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("--list", action="store_true", help="only print each run's name, scenario and options")
    arguments = parser.parse_args()
    for name, (scenario, *options) in runs().items():
        if arguments.list:
            print(name, scenario, shlex.join(options))
            continue
        folder = arguments.out / name
        if not (folder / "report.json").exists():
            subprocess.run([LAB, "sim", ROOT / f"scenarios/{scenario}.toml", "--out", folder, "--quiet", *options],
                           stdout=subprocess.DEVNULL, check=False)
            with (folder / "goals.txt").open("w") as goals:
                subprocess.run([LAB, "accept", folder], stdout=goals, check=False)
        figures = report(folder)
        print(name, *(f"{key}={figures[key]:.4g}" for key in FIGURES if isinstance(figures.get(key), (int, float))))
        print(*(line for line in (folder / "goals.txt").read_text().splitlines(True) if "MISS" in line), end="")
    if not arguments.list:
        draw(arguments.out)


if __name__ == "__main__":
    main()
