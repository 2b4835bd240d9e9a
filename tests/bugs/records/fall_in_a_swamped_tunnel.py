"""A fall takes only the stamps of its last minute, even where devices stamp more than one channel carries."""

from pathlib import Path

from _falls import require_only_the_last_minute_lost


def case(folder: Path) -> None:
    for seed in range(1, 4):
        require_only_the_last_minute_lost("_busy_gateway_and_dead_end.toml", 500, folder / str(seed),
                                          "--seed", seed, "--set", "load.stamps_per_s=6")
