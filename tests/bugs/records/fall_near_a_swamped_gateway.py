"""A fall near a gateway that cannot keep up takes only the stamps of its last minute, even at a dead end."""

from pathlib import Path

from rig import require

from _falls import old_stamps_lost, require_only_the_fall_to_blame

MOST_LOST = 700  # By the open bug.


def case(folder: Path) -> None:
    lost = old_stamps_lost("_busy_gateway_and_dead_end.toml", 500, folder, "--set", "load.stamps_per_s=10")
    require_only_the_fall_to_blame(folder)
    require(lost <= MOST_LOST, f"the fall takes {lost} old stamps, which is more than is known")
    require(not lost, f"{lost} stamps that were over a minute old are lost")
