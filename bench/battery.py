"""Plots half-width against battery life as the frame budget varies, in OUT/battery.png.

    /usr/bin/python3 bench/battery.py OUT

It simulates field-tunnel.toml with no stamps, for about 5 CPU-minutes, and needs python3-matplotlib.
"""

import argparse
import json
import subprocess
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
BUDGETS = (0.5, 0.7, 1, 1.4, 2, 3)
SETTINGS = ("event=[]", "load.stamps_per_s=0", "duration_s=1200", "settle_s=600")


def simulate(budget: float, out: Path) -> dict[str, Any]:
    folder = out / f"budget-{budget}"
    command = [str(ROOT / "build/bin/meshtime-lab"), "sim", str(ROOT / "scenarios/field-tunnel.toml"), "--quiet"]
    for setting in (*SETTINGS, f"roster.frames_per_s={budget}"):
        command += ["--set", setting]
    subprocess.run([*command, "--threads", "2", "--out", str(folder)], check=True, stdout=subprocess.DEVNULL)
    figures: dict[str, Any] = json.loads((folder / "report.json").read_text())
    return figures


def main() -> None:
    from matplotlib import pyplot  # type: ignore[import]

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    out = parser.parse_args().out
    points = []
    figure, axes = pyplot.subplots(figsize=(6.4, 3.6), layout="constrained")
    for budget in BUDGETS:
        figures = simulate(budget, out)
        point = (figures["battery_p50_years"], figures["half_width_p99_us"])
        print(f"{budget} frames/s: {point[1]:.0f} us, {figures['current_p50_ma']:.2f} mA, {point[0]:.1f} years")
        axes.annotate(f"{budget}/s", point, textcoords="offset points", xytext=(-8, 8))
        points.append(point)
    axes.plot(*zip(*points), marker="o")
    axes.margins(0.15)
    axes.set(xlabel="life of the median device on one D cell, years", ylabel="half-width, p99, µs")
    axes.set_title("One tunnel of 161 devices, by frames a second")
    axes.set_xlim(left=0)
    axes.set_ylim(bottom=0)
    axes.grid(alpha=0.3)
    figure.savefig(out / "battery.png", dpi=110)


if __name__ == "__main__":
    main()
