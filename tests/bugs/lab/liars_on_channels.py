"""Liars break no promise on a sleeping radio with channels."""

from pathlib import Path

from _main_radio import require_promises


def case(folder: Path) -> None:
    require_promises(folder, (
        "backdated-accusation", "backdated-interval", "founded-an-hour-ahead", "founded-years-ahead",
        "datum-of-three-wide", "vehicle-false-lines", "vehicle-between-two-liars", "twin", "wormhole-anchored"))
