"""Runs scenarios of scenarios/faults on the radio of working-district.toml: 16 channels, small frames and sleep."""

from collections.abc import Iterable
from pathlib import Path

from rig import SOURCE, Simulation

SETTINGS = ("radio.bit_rate=250000", "radio.max_frame_bytes=116", "radio.overhead_bytes=17", 'radio.timestamps="mac"',
            "radio.channels=16", "radio.switch_us=192", "radio.detect_us=160", "radio.leak_ratio=2",
            "radio.faded_share=0.1", "radio.channel_bias_us=0.5", "power.work_takes_time=true")


def require_promises(folder: Path, names: Iterable[str]) -> None:
    words = [word for setting in SETTINGS for word in ("--set", setting)]
    for name in names:
        print(name)
        mine = Simulation(SOURCE / f"scenarios/faults/{name}.toml", folder / name, *words)
        assert mine.report["air_missed_other_channel"] > 0
        mine.require_promises()
