"""Vehicles gather where a trunk road forks, and everybody stamps. The fixed devices stay within 100 µs in their group.

With CONTROL=1 no vehicle starts.
"""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import Simulation, require, rows

SCENARIO = Path(__file__).with_name("_crowded_fork.toml")
FIXED, DRIVING, DEVICES = 41, 220, 501
SETTLE_NS = 60 * 10**9
WIDEST_NS = 2 * 100_000  # A large mine has 40 more hops behind its fork, which need the rest.
WAVES = 4


def with_traffic(folder: Path, driving: int) -> Path:
    """The vehicles come once the fixed devices have a group."""
    off = '\n[[event]]\nat_s = 0.1\ndo = "kill"\n'
    text = SCENARIO.read_text() + f"{off}devices = {list(range(FIXED + driving, DEVICES))}\n"
    for wave in range(min(WAVES, driving)):
        text += f"{off}for_s = {30 + 5 * wave}\ndevices = {list(range(FIXED + wave, FIXED + driving, WAVES))}\n"
    shutil.copy(SCENARIO.with_suffix(".csv"), folder)
    (folder / SCENARIO.name).write_text(text)
    return folder / SCENARIO.name


def is_narrow(answer: dict[str, str]) -> bool:
    earliest, latest = answer["group_earliest_ns"], answer["group_latest_ns"]
    return bool(earliest) and int(latest) - int(earliest) <= WIDEST_NS


def case(folder: Path) -> None:
    scenario = with_traffic(folder, 0 if os.environ.get("CONTROL") else DRIVING)

    def answers(seed: int) -> list[dict[str, str]]:
        mine = Simulation(scenario, folder / str(seed), "--seed", seed)
        since = int(mine.report["start_ns"]) + SETTLE_NS
        return [row for row in rows(mine.out / "answers.csv")
                if int(row["device"]) < FIXED and int(row["true_ns"]) >= since]

    with ThreadPoolExecutor(2) as pool:
        narrow = [is_narrow(answer) for each in pool.map(answers, (1, 3)) for answer in each]
    assert narrow
    require(all(narrow), f"{100 * narrow.count(False) / len(narrow):.2f}% of the fixed devices' answers are wide")
