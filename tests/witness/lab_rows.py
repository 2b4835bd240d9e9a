"""What only the lab knows, from the folder of `meshtime-lab merge`: the layout, the liars and exact instants."""
import csv
import json
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path

from history import NEVER, Fault, History, Ordered
from host import edges_in, stated
from rows import STATUSES, TICK, Answer, Told

PROVABLE = ("offset", "two_faced", "tight", "usurp", "garbage", "clock_fault", "anchor_lie")
KIND_OF = {"stop": "power", "pause": "pause", "disk_full": "full", "new_era": "era"}


def table(path: Path) -> Iterator[dict[str, str]]:
    with open(path, newline="") as lines:
        yield from csv.DictReader(lines)


def lies(folder: Path) -> list[Fault]:
    """A lie of a kind that can be proved is taken to be large enough for that, so it must be flagged."""
    return [Fault("lie" if row["kind"] in PROVABLE else "quiet_lie", frozenset([int(row["device"])]),
                  int(row["from_ns"]), int(row["to_ns"])) for row in table(folder / "faults.csv")]


def faults(folder: Path) -> Iterator[Fault]:
    """The scenario's faults, and those of hosts that the lab noticed. A cut's side is all but the largest part."""
    for event in json.loads((folder / "run.json").read_text())["events"]:
        action, since, until = event["action"], event["from_ns"], event["to_ns"] or NEVER
        devices = frozenset(event["devices"])
        if action == "kill":
            kind = "empty" if until == NEVER else event["detail"].replace("kept", "power")
            yield Fault(kind, devices, since, until)
        elif action == "cut":
            yield Fault("cut", cut_off(folder, since, until), since, until)
        elif action in KIND_OF:
            yield Fault(KIND_OF[action], devices, since, since if action == "new_era" else until)


def uncabled(folder: Path) -> list[Fault]:
    return [Fault("uncabled", frozenset(event["devices"]), event["from_ns"], event["to_ns"] or NEVER)
            for event in json.loads((folder / "run.json").read_text())["events"] if event["action"] == "gateway_down"]


@cache
def components(folder: Path) -> list[tuple[int, int, int]]:
    return [(int(row["true_ns"]), int(row["device"]), int(row["component"])) for row in table(folder / "answers.csv")]


def cut_off(folder: Path, since: int, until: int) -> frozenset[int]:
    parts = {device: part for at, device, part in components(folder) if since <= at < until}
    largest = [part for part, _ in Counter(parts.values()).most_common(1)]
    return frozenset(device for device, part in parts.items() if part not in largest)


def layout(folder: Path) -> tuple[dict[int, set[int]], set[int]]:
    """The fixed devices in range of each fixed device, and the vehicles."""
    sites = dict(enumerate(json.loads((folder / "run.json").read_text())["setup"]["sites"]))
    return ({device: set(site["neighbours"]) for device, site in sites.items() if not site["vehicle"]},
            {device for device, site in sites.items() if site["vehicle"]})


def add_surface(folder: Path, history: History) -> None:
    """What a mirror should have been given."""
    run = json.loads((folder / "run.json").read_text())
    history.mirrored = True
    history.end = int(run["setup"]["start_ns"]) + int(run["setup"]["duration_ns"])
    history.cables_cut = [(event["from_ns"], event["to_ns"] or NEVER) for event in run["events"]
                          if event["action"] == "gateway_down"]
    history.gateways_lost = [event["from_ns"] for event in run["events"]
                             if event["action"] == "kill" and not event["to_ns"]
                             and any(run["setup"]["sites"][device]["gateway"] for device in event["devices"])]
    history.ordered = [Ordered(row["id"], int(row["device"]), int(row["true_ns"]),
                               int(row["archived_ns"]) if row["archived_ns"] else None, row["urgent"] == "1",
                               stated(row))
                       for row in table(folder / "stamps.csv") if row["issued_ns"] and row["faulty"] == "0"]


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
