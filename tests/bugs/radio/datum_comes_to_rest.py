"""The feeds are behind a bad link. The datum is not moved there and back for ever."""

from pathlib import Path

from rig import Simulation, require


def case(folder: Path) -> None:
    run = Simulation(Path(__file__).with_name("datum_stays_put.toml"), folder / "out",
                     "--set", "settle_s=450", "--set", "duration_s=1000")
    run.require_promises()
    width = run.report["half_width_p99_us"]
    require(width <= 400, f"hand-overs go on, and leave a half-width of {width} us")
