"""Beside a liar, the only other way on is a link that is late one way. The device behind it still hears its beacons."""

from pathlib import Path

from rig import Simulation, require


def case(folder: Path) -> None:
    run = Simulation(Path(__file__).with_name("late_link_beside_a_liar.toml"), folder / "out")
    run.require_time_at_the_end()
    require(run.report["groups_max"] == 1 and run.report["holdover_share"] == 0, "the mine splits")
