"""A fall near a gateway that cannot keep up takes only the stamps of its last minute, even at a dead end."""

from pathlib import Path

from _falls import require_only_the_last_minute_lost

SCENARIO = "_busy_gateway_and_dead_end.toml"


def case(folder: Path) -> None:
    for seed in range(1, 6):
        require_only_the_last_minute_lost(SCENARIO, 500, folder / str(seed), "--seed", seed)
    require_only_the_last_minute_lost(SCENARIO, 500, folder / "swamped", "--set", "load.stamps_per_s=6")
