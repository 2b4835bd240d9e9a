"""Where the survey has become untrue, three liars mislead nobody. The open bug is small, and spares fixed devices."""

from pathlib import Path

from rig import Simulation, require, rows

WORST_MISS_US = 10  # By the open bug.


def case(folder: Path) -> None:
    mine = Simulation(Path(__file__).with_name("_vehicle_on_an_untrue_survey.toml"), folder)
    vehicles = {int(row["device"]) for row in rows(folder / "devices.csv") if row["vehicle"] == "1"}
    for breach in mine.report["broken"]:
        require(vehicles.issuperset(breach["devices"]), f"a fixed device is misled: {breach}")
        require(breach["worst_us"] <= WORST_MISS_US, f"a vehicle misses by more than is known: {breach}")
    mine.require_time_at_the_end()
