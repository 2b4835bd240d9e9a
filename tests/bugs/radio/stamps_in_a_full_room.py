"""Minutes after a burst among forty-one sleepers on one channel, every stamp is issued again."""

from pathlib import Path

from rig import Simulation, require, rows


def case(folder: Path) -> None:
    scenario = Path(__file__).with_name("burst_in_a_full_room.toml")
    for seed in (1, 3, 4):
        # It runs on until the last stamp that is judged has been issued, or is in doubt.
        run = Simulation(scenario, folder / str(seed), "--seed", seed, "--set", "duration_s=520")
        run.require_what_it_expects()
        first, last = (int(run.report["start_ns"]) + seconds * 10**9 for seconds in (400, 500))
        stamps = [row for row in rows(run.out / "stamps.csv") if first <= int(row["true_ns"]) <= last]
        assert stamps
        missing = sum(not row["issued_ns"] for row in stamps)
        require(not missing, f"{missing} stamps are not issued on seed {seed}")
