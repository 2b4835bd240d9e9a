"""Three or five vehicles for each device of a ramp take nothing from its time, and their own stamps are issued."""

from pathlib import Path

from rig import Simulation, require, require_rate, rows

FIXED = 25


def served(mine: Simulation) -> None:
    first, last = (int(mine.report["start_ns"]) + seconds * 10**9 for seconds in (120, 145))
    answers = [row for row in rows(mine.out / "answers.csv")
               if int(row["true_ns"]) >= first and int(row["device"]) < FIXED]
    stamps = [row for row in rows(mine.out / "stamps.csv") if first <= int(row["true_ns"]) <= last]
    assert answers and stamps
    wide = sum(not row["latest_ns"] or int(row["latest_ns"]) - int(row["earliest_ns"]) > 400_000 for row in answers)
    require(wide <= len(answers) / 100, f"{wide} of {len(answers)} answers of fixed devices are not tight")
    missing = sum(not row["issued_ns"] for row in stamps)
    require(missing <= len(stamps) / 20, f"{missing} of {len(stamps)} stamps are not issued")


def case(folder: Path) -> None:
    for vehicles in (50, 85):
        require_rate(Path(__file__).with_name("_traffic_jam.toml"), folder / str(vehicles), (11, 12),
                     "--set", f"mine.vehicles={vehicles}", judge=served)
