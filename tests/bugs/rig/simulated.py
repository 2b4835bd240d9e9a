"""A scenario in the simulator, and what its run must show."""

import csv
import json
import operator
import re
import tomllib
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from pathlib import Path
from typing import Any, ClassVar

from mine import BUILD, run

from .verdict import Broken, require

LAST_NS = 30 * 10**9
# Breaches that withhold an answer, and make none wrong.
OF_SERVICE = {"no_time", "no_service", "slow_hand_over"}
# These fail a case only once it has ended, so that they hide none of its other checks.
OF_LATENESS = {"not_clear", "stuck"}
COMPARISONS = {"<=": operator.le, ">=": operator.ge}
# A simulation gives the same result however long it takes, and real daemons beside it do not.
WHEN_IDLE = ("chrt", "--idle", 0)


def rows(file: Path) -> list[dict[str, str]]:
    with open(file, newline="") as table:
        return list(csv.DictReader(table))


def shifted(words: Sequence[object], shift: int) -> list[object]:
    """The same options, with a seed that is so much greater."""
    if not shift:
        return list(words)
    at = words.index("--seed") if "--seed" in words else len(words)
    seed = int(str(words[at + 1])) if at < len(words) else 0
    return [*words[:at], "--seed", seed + shift, *words[at + 2:]]


class Simulation:
    """Runs the scenario into `out`. `more` goes to `meshtime-lab sim`.

    Whatever else the case asks, it fails if the run breaks a promise of a kind that is not in `may_break`.
    """

    breaches: ClassVar[list[tuple[str, int]]] = []  # Each kind with its count, from all the case's runs.
    runs: ClassVar[int] = 0
    seed_shift: ClassVar[int] = 0  # Set while an open bug that did not show is sought on other seeds.

    def __init__(self, scenario: Path, out: Path, *more: object, may_break: Collection[str] = ()) -> None:
        self.scenario, self.out = scenario, out
        Simulation.runs += 1
        done = run(*WHEN_IDLE, BUILD / "bin/meshtime-lab", "sim", scenario, "--out", out, "--quiet", "--threads", 1,
                   *shifted(more, Simulation.seed_shift), timeout_s=None)
        assert done.returncode in (0, 1), done.stdout + done.stderr
        self._said = done.stdout
        self.report: dict[str, Any] = json.loads((out / "report.json").read_text())
        self.broken = {breach["kind"] for breach in self.report["broken"]}
        print(f"{scenario.name}, seed {self.report['seed']}:", self.report["stamps_checked"], "stamps",
              *(f"{breach['count']} {breach['kind']}" for breach in self.report["broken"]))
        assert bool(self.broken) == bool(done.returncode), done.stdout + done.stderr
        Simulation.breaches += [(breach["kind"], breach["count"]) for breach in self.report["broken"]
                                if breach["kind"] not in may_break]

    def require_promises(self) -> None:
        require(self.broken <= OF_LATENESS, f"broken promises: {', '.join(sorted(self.broken))}\n{self._said}")

    def require_time_at_the_end(self) -> None:
        """Every sound device is synchronized in most of the last 30 s. A vehicle can be only with a survey."""
        surveyed = tomllib.loads(self.scenario.read_text()).get("roster", {}).get("surveyed", 1) == 1
        owed = {row["device"] for row in rows(self.out / "devices.csv") if surveyed or row["vehicle"] == "0"}
        answers = [row for row in rows(self.out / "answers.csv") if row["faulty"] == "0" and row["device"] in owed]
        since = int(answers[-1]["true_ns"]) - LAST_NS
        balance: Counter[str] = Counter()
        for row in answers:
            if int(row["true_ns"]) >= since:
                balance[row["device"]] += 1 if row["status"] == "synchronized" else -1
        without = sum(score <= 0 for score in balance.values())
        require(not without, f"{without} of {len(balance)} sound devices end with no time")

    def require_what_it_expects(self) -> None:
        """Judges the run by the scenario's `# expect:` lines, which README.md describes."""
        lines = re.findall(r"^# expect: (.*)$", self.scenario.read_text(), re.MULTILINE)
        self.require_promises()
        if "ends cut off" not in lines:
            self.require_time_at_the_end()
        for line in lines:
            if line == "a flag":
                require(rows(self.out / "flags.csv"), "nobody was flagged")
            elif line != "ends cut off":
                name, sign, limit = line.split()
                value = self.report[name]
                require(value is not None and COMPARISONS[sign](float(value), float(limit)),
                        f"{name} is {value}, not {sign} {limit}")


def require_rate(scenario: Path, folder: Path, seeds: Sequence[int], *more: object, misses: int = 0,
                 judge: Callable[[Simulation], None] = Simulation.require_what_it_expects) -> None:
    """`judge` may fail on so many seeds, and none may give a wrong answer. It stops once the rate is missed."""
    def simulate(seed: int) -> Simulation:
        return Simulation(scenario, folder / str(seed), "--seed", seed, *more, may_break=OF_SERVICE)

    missed = []
    with ThreadPoolExecutor(2) as pool:
        pairs = (pool.map(simulate, seeds[first:first + 2]) for first in range(0, len(seeds), 2))
        for seed, mine in zip(seeds, chain.from_iterable(pairs)):
            wrong = mine.broken - OF_SERVICE - OF_LATENESS
            require(not wrong, f"seed {seed} breaks promises: {', '.join(sorted(wrong))}")
            try:
                judge(mine)
            except Broken as broken:
                missed.append(seed)
                require(len(missed) <= misses, f"seeds {missed} fail, where {misses} of {len(seeds)} may: {broken}")
