"""How soon a small mine is tight again, after the events of a case."""

import json
import math
import shutil
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from statistics import median

from rig import Simulation, require, require_rate, rows

EVENTS_S = 120
START_NS = 1_800_000_000 * 10**9
SEEDS = range(1, 5)
# The district is allowed 200 us, and has about 140 in calm.
TIGHT = 1.45

Event = dict[str, object]
NO_FEED: Event = {"at_s": 70, "do": "anchor_down"}


@dataclass
class Answer:
    part: str
    group: str
    widths: dict[str, float]


def _width(row: dict[str, str], prefix: str) -> float:
    earliest, latest = row[prefix + "earliest_ns"], row[prefix + "latest_ns"]
    return int(latest) - int(earliest) if earliest else math.inf


class Timeline:
    """The answers of sound devices. One is tight if it is not much wider than the widest at `calm_s`."""

    def __init__(self, mine: Simulation, calm_s: float = EVENTS_S) -> None:
        self._rounds: dict[float, list[Answer]] = defaultdict(list)
        for row in rows(mine.out / "answers.csv"):
            if row["component"] and row["faulty"] == "0":
                widths = {"group": _width(row, "group_"), "mine-wide": _width(row, "")}
                at_s = (int(row["true_ns"]) - START_NS) / 1e9
                self._rounds[at_s].append(Answer(row["component"], row["group"], widths))
        calm = sorted(answer.widths["group"] for at_s, answers in self._rounds.items()
                      if calm_s - 15 < at_s < calm_s for answer in answers)
        self._limit = TIGHT * calm[len(calm) * 99 // 100]
        require(self._limit < 400_000, "it is not tight in calm")

    def _shares(self, interval: str, since_s: float, until_s: float) -> dict[float, float]:
        """In each round, the share that is tight and in its part's commonest group."""
        shares = {}
        for at_s, answers in self._rounds.items():
            if since_s <= at_s < until_s:
                leading = dict(pair for pair, _ in Counter((a.part, a.group) for a in answers).most_common()[::-1])
                tight = sum(a.group == leading[a.part] and a.widths[interval] <= self._limit for a in answers)
                shares[at_s] = tight / len(answers)
        return shares

    def require_tight(self, interval: str, since_s: float, within_s: float) -> None:
        """In most rounds of the ten seconds from then, 99% are."""
        shares = self._shares(interval, since_s + within_s, since_s + within_s + 10)
        share = median(shares.values())
        require(share >= 0.99, f"{share:.0%} of {interval} intervals are tight {within_s} s after {since_s} s")

    def require_share(self, interval: str, since_s: float, until_s: float, least: float) -> None:
        shares = self._shares(interval, since_s, until_s)
        share = sum(shares.values()) / len(shares)
        require(share >= least, f"only {share:.0%} of {interval} intervals are tight")


def require_recovery(folder: Path, duration_s: int, events: list[Event], judge: Callable[[Simulation], None],
                     layout: str = "_loop.csv", seeds: range = SEEDS, misses: int = 1) -> None:
    """`judge` passes on all but so many seeds, and no answer is wrong on any."""
    here = Path(__file__).parent
    shutil.copy(here / layout, folder / "_loop.csv")
    text = f"duration_s = {duration_s}\nsettle_s = {duration_s - 10}\n" + (here / "_loop.toml").read_text()
    for event in events:
        text += "[[event]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in event.items())
    (folder / "loop.toml").write_text(text)
    require_rate(folder / "loop.toml", folder, seeds, misses=misses, judge=judge)
