"""As stream_keeps_the_retrys_time.py, but the consumer gets the retry before the first try has reached the archive."""

from pathlib import Path

import stream_keeps_the_retrys_time


def case(folder: Path) -> None:
    stream_keeps_the_retrys_time.case(folder, reads_early=True)
