"""A drive with a bypass and a stub has no survey, or half of one. No device reports less exposure than there is."""

from pathlib import Path

from rig import Simulation, require
from rig.simulated import rows


def case(folder: Path) -> None:
    scenario = Path(__file__).with_name("_short_loop.toml")
    for number, (surveyed, seed) in enumerate([(0, 1), (0, 2), (0.6, 3), (0.85, 4)]):
        drawn = folder / f"{number}.toml"
        drawn.write_text(scenario.read_text().replace("_short_loop.csv", str(scenario.with_suffix(".csv")))
                         + f"roster.surveyed = {surveyed}\n")
        report = Simulation(drawn, folder / str(number), "--seed", seed).report
        assert len(rows(folder / str(number) / "stamps.csv")) > 500
        require(report["exposure_unsaid"] == 0,
                f"with {surveyed:.0%} surveyed, exposure went unsaid {report['exposure_unsaid']} times")
