"""Counters that step, cuts, lost disks and new eras break no promise on a sleeping radio with channels."""

from pathlib import Path

from _main_radio import require_promises


def case(folder: Path) -> None:
    require_promises(folder, (
        "step-in-a-baseline", "step-in-holdover", "step-seen-late", "step-under-a-forecast", "slight-fault-at-a-cut",
        "slight-fault-as-feeds-die", "cut-through-the-datum", "disk-older-than-its-era", "empty-disk-after-eras",
        "empty-disk-no-era-ahead", "eras-on-both-sides", "one-copy"))
