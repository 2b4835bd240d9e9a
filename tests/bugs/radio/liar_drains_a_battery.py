"""A liar floods a neighbour with long messages. No device draws twice its usual current."""

from pathlib import Path

from rig import Simulation, require


def case(folder: Path) -> None:
    scenario = Path(__file__).with_name("_drain.toml")
    calm = Simulation(scenario, folder / "calm", "--set", "event=[]").report["current_p99_ma"]
    drained = Simulation(scenario, folder / "drained").report["current_p99_ma"]
    require(drained <= 2 * calm, f"a neighbour draws {drained / calm:.1f} times its current")
