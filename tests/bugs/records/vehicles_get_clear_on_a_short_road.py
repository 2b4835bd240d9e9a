"""A calm tunnel is just longer than a fall, and has no gateway. Its vehicles' stamps reach both ends in a minute."""

from pathlib import Path

from rig import Simulation, require, require_rate, rows

FIXED, MINUTE_NS = 24, 60 * 10**9


def judge(mine: Simulation) -> None:
    issued = [row for row in rows(mine.out / "stamps.csv") if row["issued_ns"]]
    end = max(int(row["issued_ns"]) for row in issued)
    waits = [int(row["clear_ns"] or end) - int(row["issued_ns"]) for row in issued if int(row["device"]) >= FIXED]
    late = sum(wait > MINUTE_NS for wait in waits)
    require(max(waits) <= MINUTE_NS, f"{late} of {len(waits)} vehicles' stamps are exposed for over a minute")


def case(folder: Path) -> None:
    require_rate(Path(__file__).with_name("_short_road.toml"), folder, range(1, 14), judge=judge)
