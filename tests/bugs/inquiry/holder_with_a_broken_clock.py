"""A crystal fails in a busy tunnel. The stamps of its sound neighbours still have two witnesses."""

from pathlib import Path

from rig import BUILD, Simulation, require, rows, run


def case(folder: Path) -> None:
    Simulation(Path(__file__).with_name("_holder_with_a_broken_clock.toml"), folder, "--keep-disks")
    run(BUILD / "bin/meshtime", "collect", folder / "all", folder / "devices", "--roster", folder / "roster")
    run(BUILD / "bin/meshtime", "timeline", folder / "all", "--csv", folder / "events.csv")
    lone = [row for row in rows(folder / "events.csv") if row["name"] != "lab-8" and "only one" in row["caution"]]
    require(not lone, f"{len(lone)} sound stamps have one witness")
