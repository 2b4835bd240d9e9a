"""Three liars round a dead crossing, in a mine with no survey. Right: the vehicles' answers are right.

No rule can meet that. In one history, three sound neighbours in one tunnel state a time. In the other, three liars in
three tunnels state the same, and it is wrong. The vehicle gets the same frames in both.
"""

from pathlib import Path

from _three_liars import VEHICLES, require_right_vehicles
from rig.lab import Known

# Of 43,000 answers. Up to 1,024 were wrong in 24 runs, by up to 8 us.
T431 = Known({"overlap", "time_line", "group_overlap", "group_time_line", "anchored", "true_bounds", "outlook"},
             count=1500, worst_us=20, devices=VEHICLES)


def case(folder: Path) -> None:
    for seed in range(1, 25):  # The lab's liars do not plot, and err the same way on one seed in four.
        (folder / str(seed)).mkdir()
        require_right_vehicles(folder / str(seed), surveyed=False, known=T431, seed=seed)
