"""Three liars round a dead crossing, in a mine with no survey. Right: the vehicles' answers are right.

No rule can meet that. In one history, three sound neighbours in one tunnel state a time. In the other, three liars in
three tunnels state the same, and it is wrong. The vehicle gets the same frames in both.
"""

from pathlib import Path

from _three_liars import VEHICLES, require_right_vehicles
from rig.lab import Known

T431 = Known({"overlap", "time_line", "group_overlap", "group_time_line", "anchored", "true_bounds"},
             count=300, worst_us=20, devices=VEHICLES)


def case(folder: Path) -> None:
    require_right_vehicles(folder, surveyed=False, known=T431)
