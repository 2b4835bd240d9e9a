"""Minutes after a burst among forty-one sleepers on one channel, every stamp is issued again."""

from pathlib import Path

from rig import Simulation, require, rows

# One that is asked so shortly before the run ends may still be waiting for its copies.
LAST_NS = 5_000_000_000


def case(folder: Path) -> None:
    for seed in (1, 3, 4):
        run = Simulation(Path(__file__).with_name("burst_in_a_full_room.toml"), folder / str(seed), "--seed", seed)
        run.require_what_it_expects()
        settled, end = (int(run.report["start_ns"]) + run.report[key] * 10**9 for key in ("settle_s", "duration_s"))
        stamps = [row for row in rows(run.out / "stamps.csv") if settled <= int(row["true_ns"]) < end - LAST_NS]
        assert stamps
        missing = sum(not row["issued_ns"] for row in stamps)
        require(not missing, f"{missing} stamps are not issued")
