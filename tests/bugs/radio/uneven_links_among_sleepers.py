"""Sleepers on sixteen channels get a time where each link, or each frame, is late by up to 3 ms at random."""

from pathlib import Path

from rig import Simulation


def case(folder: Path) -> None:
    for delay in ("bias_us", "jitter_us"):
        Simulation(Path(__file__).with_name("late_links_among_sleepers.toml"), folder / delay,
                   "--set", "radio.outward_bias_us=0", "--set", f"radio.{delay}=3000").require_what_it_expects()
