"""As stamps_just_after_a_pause_pass.py, but the pauses differ, so every device blames its own counter first."""

from pathlib import Path

import stamps_just_after_a_pause_pass


def case(folder: Path) -> None:
    stamps_just_after_a_pause_pass.case(folder, apart_s=0.002)
