"""As next_archive_is_never_whole.py, about a time that is beyond the 160 s by which any gap is widened."""

from pathlib import Path

import next_archive_is_never_whole


def case(folder: Path) -> None:
    next_archive_is_never_whole.case(folder, age_s=163)
