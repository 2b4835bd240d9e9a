"""One gateway takes a tunnel's 24 stamps a second, wherever the busiest device is."""

from pathlib import Path

from rig import Simulation, require, require_rate


def judge(mine: Simulation) -> None:
    share = float(mine.report["witnessed_in_120s_share"])
    require(share >= 0.99, f"witnessed_in_120s_share is {share}, not >= 0.99")


def case(folder: Path) -> None:
    scenario = Path(__file__).parents[3] / "scenarios" / "gateway-tunnel.toml"
    require_rate(scenario, folder, range(52101, 52109), judge=judge)
