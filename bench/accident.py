"""Prints the figures of a run of rockburst.toml by phase and kind of device, and draws its width and exposure.

    /usr/bin/python3 bench/accident.py RUN OUT.png

RUN is the lab's output folder, of that scenario or of rockburst-district.toml. It needs python3-matplotlib.
"""

import argparse
import csv
import json
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby
from math import inf
from pathlib import Path
from typing import NamedTuple

FALLS_S = 401
HEAL_S = 581
PHASE_ENDS_S = {"start": 240, "calm": 400, "accident": 462, "sealed": 581, "heal": 701, "after": inf}
TIGHT_US = 200
CLEAR_S = 60
STEADY_S = 60

Row = dict[str, str]


class Stamp(NamedTuple):
    """Times count from the run's start. What never happened is infinite."""

    at_s: float
    issued_s: float
    clear_s: float
    wide_us: float
    group_us: float
    vehicle: bool


class Round(NamedTuple):
    """The 99th percentiles of one round's half-widths."""

    at_s: float
    wide_us: float
    group_us: float
    largest_part_us: float


def sound_rows(path: Path) -> Iterator[Row]:
    with path.open(newline="") as file:
        yield from (row for row in csv.DictReader(file) if row.get("faulty") != "1")


def half_width_us(row: Row, prefix: str = "") -> float:
    latest = row[prefix + "latest_ns"]
    return (int(latest) - int(row[prefix + "earliest_ns"])) / 2e3 if latest else inf


def seconds(cell: str, start_ns: int) -> float:
    return (int(cell) - start_ns) / 1e9 if cell else inf


def p99(values: Iterable[float]) -> float:
    ordered = sorted(values)
    return ordered[int(0.99 * len(ordered))]


def share(outcomes: Sequence[bool]) -> str:
    return f"{sum(outcomes) / len(outcomes):.2%}" if outcomes else "-"


def read_stamps(run: Path, start_ns: int) -> list[Stamp]:
    vehicles = {row["device"] for row in sound_rows(run / "devices.csv") if row["vehicle"] == "1"}
    stamps = []
    for row in sound_rows(run / "stamps.csv"):
        at_s, issued_s, clear_s = (seconds(row[name], start_ns) for name in ("true_ns", "issued_ns", "clear_ns"))
        widths = (half_width_us(row), half_width_us(row, "group_")) if issued_s < inf else (inf, inf)
        stamps.append(Stamp(at_s, issued_s, clear_s, *widths, row["device"] in vehicles))
    return stamps


def read_rounds(run: Path, start_ns: int) -> list[Round]:
    """Holds one round at a time, as a large mine's answers fill a gigabyte."""
    rounds = []
    for _, answers in groupby(sound_rows(run / "answers.csv"), key=lambda row: row["round"]):
        rows = list(answers)
        largest = Counter(row["component"] for row in rows).most_common(1)[0][0]
        rounds.append(Round(seconds(rows[0]["true_ns"], start_ns), p99(map(half_width_us, rows)),
                            p99(half_width_us(row, "group_") for row in rows),
                            p99(half_width_us(row) for row in rows if row["component"] == largest)))
    return sorted(rounds)


def print_phases(stamps: Sequence[Stamp], settle_s: float, end_s: float) -> None:
    """The share that is clear leaves out the last minute, whose stamps have not had their time."""
    cells: dict[tuple[str, str], list[Stamp]] = defaultdict(list)
    for stamp in stamps:
        phase = next(name for name, ends_s in PHASE_ENDS_S.items() if stamp.at_s < ends_s)
        for span in (phase, "settled") if stamp.at_s >= settle_s else (phase,):
            for kind in ("all", "vehicles" if stamp.vehicle else "fixed"):
                cells[span, kind].append(stamp)
    line = "{:9}{:9}" + "{:>11}" * 7
    print(line.format("phase", "devices", "stamps", "issued", "tight", "in group", "clear", "p99 us", "wait p99 s"))
    for span in (*PHASE_ENDS_S, "settled"):
        for kind in ("all", "fixed", "vehicles"):
            if cell := cells[span, kind]:
                print(line.format(
                    span, kind, len(cell), share([one.issued_s < inf for one in cell]),
                    share([one.wide_us <= TIGHT_US for one in cell]),
                    share([one.group_us <= TIGHT_US for one in cell]),
                    share([one.clear_s - one.at_s <= CLEAR_S for one in cell if one.at_s <= end_s - CLEAR_S]),
                    f"{p99(one.wide_us for one in cell):.0f}", f"{p99(one.issued_s - one.at_s for one in cell):.2f}"))


def recovery(widths: Iterable[tuple[float, float]], from_s: float) -> str:
    """The time to the first round that is tight, and to the first from which all are for a minute."""
    first_s = since_s = inf
    steady = "never"
    for at_s, width_us in widths:
        if at_s < from_s:
            continue
        if at_s - since_s >= STEADY_S:
            steady = f"{since_s - from_s:.0f} s"
            break
        since_s = min(since_s, at_s) if width_us <= TIGHT_US else inf
        first_s = min(first_s, since_s)
    return f"{steady} (first reached: {'never' if first_s == inf else f'{first_s - from_s:.0f} s'})"


def print_recovery(rounds: Sequence[Round]) -> None:
    print(f"99% of devices are tight, and stay so for {STEADY_S} s")
    print("  in their groups, after the falls:", recovery(((one.at_s, one.group_us) for one in rounds), FALLS_S))
    print("  mine-wide in the largest part, after the falls:",
          recovery(((one.at_s, one.largest_part_us) for one in rounds), FALLS_S))
    print("  mine-wide, after the heal:", recovery(((one.at_s, one.wide_us) for one in rounds), HEAL_S))


def exposed(stamps: Sequence[Stamp], age_s: float, instants: Iterable[float]) -> list[int]:
    """How many issued stamps of at least that age are not yet clear, at each instant."""
    spells = [(one.at_s + age_s, one.clear_s) for one in stamps
              if one.issued_s < inf and one.clear_s > one.at_s + age_s]
    begun = sorted(begin for begin, _ in spells)
    ended = sorted(end for _, end in spells)
    return [bisect_right(begun, at_s) - bisect_right(ended, at_s) for at_s in instants]


def draw(rounds: Sequence[Round], stamps: Sequence[Stamp], out: Path) -> None:
    from matplotlib import pyplot  # type: ignore[import]

    figure, (width, exposure) = pyplot.subplots(2, 1, figsize=(9, 6), sharex=True, layout="constrained")
    instants = [one.at_s for one in rounds]
    width.semilogy(instants, [one.wide_us for one in rounds], label="mine-wide")
    width.semilogy(instants, [one.group_us for one in rounds], label="in the group")
    width.axhline(TIGHT_US, color="grey", linestyle=":", label=f"{TIGHT_US} µs")
    width.set(ylabel="half-width, p99 of devices, µs")
    width.set_title("A line has a gap while over 1% of devices have no such interval", fontsize="medium")
    exposure.plot(instants, exposed(stamps, 0, instants), label="all")
    exposure.plot(instants, exposed(stamps, CLEAR_S, instants), label=f"older than {CLEAR_S} s")
    exposure.set(xlabel="seconds from switching on", ylabel="stamps not yet clear of a fall", ylim=(0, None))
    for axes in (width, exposure):
        axes.axvspan(FALLS_S, HEAL_S, color="grey", alpha=0.15, label="from the falls to the heal")
        axes.legend()
    figure.savefig(out, dpi=90)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run", type=Path)
    parser.add_argument("out", type=Path)
    arguments = parser.parse_args()
    if not (arguments.run / "report.json").is_file():
        parser.error(f"{arguments.run} has no report.json, so it is not the folder of a finished run")
    report = json.loads((arguments.run / "report.json").read_text())
    if report["duration_s"] <= HEAL_S:
        parser.error(f"the run ends at {report['duration_s']} s, before the heal at {HEAL_S} s")
    start_ns = int(report["start_ns"])
    stamps = read_stamps(arguments.run, start_ns)
    print_phases(stamps, report["settle_s"], report["duration_s"])
    rounds = [one for one in read_rounds(arguments.run, start_ns) if one.at_s >= report["settle_s"]]
    print_recovery(rounds)
    draw(rounds, stamps, arguments.out)


if __name__ == "__main__":
    main()
