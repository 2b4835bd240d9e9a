"""A blast's stamps on mains wait no longer than they did in 0.4."""

from pathlib import Path

from rig import Simulation, require


def case(folder: Path) -> None:
    scenario = Path(__file__).parents[3] / "scenarios" / "one-tunnel.toml"
    for seed in (8101, 8102, 8103):
        mine = Simulation(scenario, folder / str(seed), "--seed", seed, "--set", "duration_s=460")
        wait_ms = float(mine.report["burst_wait_p99_ms"])
        require(wait_ms <= 900, f"burst_wait_p99_ms is {wait_ms}, not <= 900")
