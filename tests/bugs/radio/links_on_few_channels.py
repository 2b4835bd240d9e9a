"""A thin tunnel is tight although some links have faded on most of the beacons' channels."""

from pathlib import Path

from rig import Simulation, require


def case(folder: Path) -> None:
    for faded, seed in ((0.2, 2), (0.2, 3), (0.2, 4), (0.2, 12), (0.1, 31)):
        run = Simulation(Path(__file__).with_name("_every_other_beacon_lost.toml"), folder / f"{faded}-{seed}",
                         "--seed", seed, "--set", "radio.channels=8", "--set", f"radio.faded_share={faded}")
        width = float(run.report["half_width_p99_us"])
        require(width <= 200, f"half_width_p99_us is {width}, not <= 200")
