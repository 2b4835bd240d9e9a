"""A vehicle that starts during a hand-over answers in the group that the fixed devices answer in."""

from collections import Counter, defaultdict
from pathlib import Path

from rig import Simulation, require, rows


def case(folder: Path) -> None:
    for seed in range(1, 7):
        out = folder / str(seed)
        Simulation(Path(__file__).with_name("_vehicle_starts_in_a_hand_over.toml"), out,
                   "--seed", seed).require_promises()
        vehicles = {row["device"] for row in rows(out / "devices.csv") if row["vehicle"] == "1"}
        answers = [row for row in rows(out / "answers.csv") if row["status"] == "synchronized"]
        fixed = defaultdict(set)
        for row in answers:
            if row["device"] not in vehicles:
                fixed[row["round"]].add(row["group"])
        apart = Counter(row["device"] for row in answers if row["group"] not in fixed[row["round"]])
        require(max(apart.values(), default=0) <= 3, f"a vehicle has changed over early on seed {seed}")
