"""A thin tunnel is tight although some links have faded on most of the beacons' channels."""

from pathlib import Path

from rig import Simulation, require, require_rate


def tight(mine: Simulation) -> None:
    width = float(mine.report["half_width_p99_us"])
    require(width <= 200, f"half_width_p99_us is {width}, not <= 200")


def case(folder: Path) -> None:
    for faded, seeds in ((0.2, range(1, 21)), (0.1, range(21, 41))):
        require_rate(Path(__file__).with_name("_every_other_beacon_lost.toml"), folder, seeds,
                     "--set", "radio.channels=8", "--set", f"radio.faded_share={faded}", judge=tight)
