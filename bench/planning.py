#!/usr/bin/env python3
"""Draws mines, plans each with `meshtime-lab plan`, simulates the plan, and compares the two."""

import argparse
import json
import math
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

Point = tuple[float, float, float]
Lines = dict[str, list[Point]]
FIGURES = ["half_width_p99_us", "current_p50_ma", "current_p99_ma"]


def draw_decline(dice: random.Random, length: float) -> Lines:
    """A spiral ramp, with levels that leave it."""
    steps = round(length * dice.uniform(0.35, 0.7) / 20)
    ramp = [(60 * math.cos(step / 3), 60 * math.sin(step / 3), -2.5 * step) for step in range(steps + 1)]
    lines = {"ramp": ramp}
    levels = dice.sample(range(steps // 3, steps + 1, 6), dice.randint(1, 3))
    for level in levels:
        x, y, z = ramp[level]
        out = 1 + (length - 20 * steps) / len(levels) / 60
        lines[f"level-{level}"] = [(x, y, z), (x * out, y * out, z)]
    return lines


def draw_panel(dice: random.Random, length: float) -> Lines:
    """An adit, and then drives side by side with crosscuts."""
    adit, drives = length * dice.uniform(0.15, 0.4), dice.randint(2, 3)
    across, along = dice.uniform(40, 150), dice.uniform(70, 200)
    cuts = max(1, round((length - adit) / (drives * along + (drives - 1) * across)))
    lines: Lines = {"adit": [(-adit, 0, 20), (0, 0, 0)]}
    for drive in range(drives):
        lines[f"drive-{drive}"] = [(0, drive * across, 0), (cuts * along, drive * across, 0)]
    for cut in range(cuts + 1):
        lines[f"crosscut-{cut}"] = [(cut * along, 0, 0), (cut * along, (drives - 1) * across, 0)]
    return lines


def draw_vein(dice: random.Random, length: float) -> Lines:
    """One long drive, with headings."""
    main = length * dice.uniform(0.6, 0.95)
    lines: Lines = {"main": [(0, 0, 0), (main, 0, -main / 50)]}
    headings = dice.sample(range(2, 20), dice.randint(1, 4))
    for place in headings:
        x = main * place / 20
        lines[f"heading-{place}"] = [(x, 0, -x / 50), (x, 20 + (length - main) / len(headings), -x / 50)]
    return lines


def write_mine(seed: int, folder: Path, length: float) -> list[str]:
    """Returns the options of `plan`."""
    dice = random.Random(seed)
    range_m = dice.choice([80, 100, 125, 150])
    length *= dice.uniform(0.6, 1.4) * range_m / 125
    lines = [draw_decline, draw_panel, draw_vein][seed % 3](dice, length)
    rows = [f"{name},{x:.2f},{y:.2f},{z:.2f}\n" for name, points in lines.items() for x, y, z in points]
    (folder / "lines.csv").write_text("tunnel,x,y,z\n" + "".join(rows))
    lengths = {name: sum(map(math.dist, points, points[1:])) for name, points in lines.items()}
    names = dice.choices(list(lengths), list(lengths.values()), k=dice.randint(8, 50))
    busiest = dice.uniform(0.2, 2)
    rows = [f"s{rank},{name}@{dice.uniform(0, lengths[name]):.0f},{busiest / rank ** 0.8:.3f}\n"
            for rank, name in enumerate(names, 1)]
    (folder / "sensors.csv").write_text("name,place,stamps_per_s\n" + "".join(rows))
    return [f"--range-m={range_m}", f"--years={dice.choice([0.8, 1, 1.2])}"]


def try_mine(seed: int, options: argparse.Namespace) -> list[float]:
    """The predicted figures over the simulated."""
    folder = options.out / str(seed)
    folder.mkdir(parents=True)
    plan = [options.lab, "plan", folder / "lines.csv", "--sensors", folder / "sensors.csv",
            *write_mine(seed, folder, options.length_m)]
    subprocess.run([*plan, "--out", folder / "plan"], capture_output=True, check=False)
    # Every other mine is asked for less than its first plan gives, which packs the devices closer.
    if seed % 2 and (folder / "plan").exists():
        first = json.loads((folder / "plan/plan.json").read_text())["half_width_p99_us"]
        for share in (1.0, 1.1, 1.2):
            tighter = [f"--within-us={first * share:.0f}", "--out", folder / "tighter"]
            if subprocess.run([*plan, *tighter], capture_output=True, check=False).returncode == 0:
                break
    made = folder / ("tighter" if (folder / "tighter").exists() else "plan")
    if not made.exists():
        print(f"{seed}: no plan", flush=True)
        return [math.inf] * len(FIGURES)
    subprocess.run([options.lab, "sim", made / "scenario.toml", f"--seed={seed}", "--threads=1", "--quiet",
                    f"--set=duration_s={options.duration_s}", f"--set=settle_s={options.duration_s // 2}",
                    "--out", folder / "sim"], stdout=subprocess.DEVNULL, check=False)
    predicted = json.loads((made / "plan.json").read_text())
    simulated = json.loads((folder / "sim/report.json").read_text())
    print(f"{seed}: {len(predicted['devices'])} devices, {predicted['spacing_m']} m apart, "
          f"{predicted['gateways']} gateways, {simulated['violations']} violations; "
          + "; ".join(f"{name} {predicted[name]:.3g} against {float(simulated[name]):.3g}" for name in FIGURES),
          flush=True)
    return [predicted[name] / float(simulated[name]) for name in FIGURES]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("--lab", default=Path(__file__).parents[1] / "build/bin/meshtime-lab")
    parser.add_argument("--first", type=int, default=1, help="the first seed")
    parser.add_argument("--count", type=int, default=20)
    parser.add_argument("--length-m", type=float, default=3000, help="of tunnel, on average")
    parser.add_argument("--duration-s", type=int, default=280)
    parser.add_argument("--jobs", type=int, default=3)
    options = parser.parse_args()
    seeds = range(options.first, options.first + options.count)
    with ThreadPoolExecutor(options.jobs) as pool:
        mines = list(pool.map(lambda seed: try_mine(seed, options), seeds))
    for name, ratios in zip(FIGURES, zip(*mines)):
        print(f"{name}: predicted over simulated is {min(ratios):.2f} to {max(ratios):.2f}")
    good = sum(abs(width - 1) <= 0.2 and abs(current - 1) <= 0.2 for width, current, _ in mines)
    print(f"{good} of {len(mines)} have both the width and the median current within 20%")


if __name__ == "__main__":
    main()
