"""As dates_set_while_stopped_lose_the_time.py, with no feed. Right: the time comes back, though it must be wide."""

from pathlib import Path

import dates_set_while_stopped_lose_the_time


def case(folder: Path) -> None:
    dates_set_while_stopped_lose_the_time.case(folder, feeds=False)
