"""A fall near a busy gateway takes only the stamps of its last minute, even at a dead end."""

from pathlib import Path

from _falls import require_only_the_last_minute_lost


def case(folder: Path) -> None:
    require_only_the_last_minute_lost("_busy_gateway_and_dead_end.toml", 500, folder, "--set", "load.stamps_per_s=6")
