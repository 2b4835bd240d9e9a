"""A few vehicles drive among sleepers on sixteen channels. Nothing fails, and every answer is tight."""

from pathlib import Path

from rig import Simulation, require
from rig.simulated import require_rate, rows

SETTLED_NS = 90 * 10**9
TIGHT_NS = 200_000


def all_are_tight(run: Simulation) -> None:
    run.require_promises()
    answers = rows(run.out / "answers.csv")
    settled = [row for row in answers if int(row["true_ns"]) > int(answers[0]["true_ns"]) + SETTLED_NS]
    assert settled
    wide = sum(row["status"] != "synchronized" or int(row["latest_ns"]) - int(row["earliest_ns"]) > 2 * TIGHT_NS
               for row in settled)
    require(not wide, f"{wide} answers are not tight")


def case(folder: Path) -> None:
    require_rate(Path(__file__).with_name("_level_with_vehicles.toml"), folder, range(1, 5), judge=all_are_tight)
