"""What only the lab knows, from the folder of `meshtime-lab merge`: the layout, the liars and exact instants."""
import csv
import json
from collections.abc import Iterator
from pathlib import Path

from history import Fault
from host import edges_in
from rows import STATUSES, TICK, Answer, Told

PROVABLE = ("offset", "two_faced", "tight", "usurp", "garbage", "clock_fault", "anchor_lie")


def table(path: Path) -> Iterator[dict[str, str]]:
    with open(path, newline="") as lines:
        yield from csv.DictReader(lines)


def lies(folder: Path) -> list[Fault]:
    """A lie of a kind that can be proved is taken to be large enough for that, so it must be flagged."""
    return [Fault("lie" if row["kind"] in PROVABLE else "quiet_lie", frozenset([int(row["device"])]),
                  int(row["from_ns"]), int(row["to_ns"])) for row in table(folder / "faults.csv")]


def layout(folder: Path) -> tuple[dict[int, set[int]], set[int]]:
    """The fixed devices in range of each fixed device, and the vehicles."""
    sites = dict(enumerate(json.loads((folder / "run.json").read_text())["setup"]["sites"]))
    return ({device: set(site["neighbours"]) for device, site in sites.items() if not site["vehicle"]},
            {device for device, site in sites.items() if site["vehicle"]})


def exact_answers(folder: Path) -> Iterator[Told]:
    """Each bracket is the one tick for which the counter had that reading."""
    for row in table(folder / "answers.csv"):
        if row["counter_ns"]:
            at = int(row["true_ns"])
            yield Told(int(row["device"]), at, at + TICK, Answer(
                STATUSES.index(row["status"]), int(row["reason_code"] or 0), int(row["counter_ns"]),
                int(row["boot"], 16), int(row["time_ns"]) if row["time_ns"] else None, edges_in(row, ""),
                row["anchored"] == "1", int(row["group"][:16] or "0", 16), edges_in(row, "group_"),
                edges_in(row, "true_"), int(row["era"] or 0)))
