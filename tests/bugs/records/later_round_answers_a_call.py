"""Liars answer an alarm's calls with dead gateways' adverts. That holds it up only until the last one's next round."""

from pathlib import Path

from rig import Simulation, require

ROUND_S, JOURNEY_S = 30, 20


def case(folder: Path) -> None:
    for seed in (2, 3):
        run = Simulation(Path(__file__).with_name("_liars_spoil_an_alarms_call.toml"), folder / str(seed),
                         "--seed", seed)
        took = run.report["urgent_archive_delay_p99_s"]
        require(took <= ROUND_S + JOURNEY_S, f"with seed {seed}, an alarm took {took} s")
