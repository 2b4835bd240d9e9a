"""As bad_page_on_a_full_disk.py, but the page is the root of SQLite's index, through which every row is found."""

from pathlib import Path

import bad_page_on_a_full_disk


def case(folder: Path) -> None:
    bad_page_on_a_full_disk.case(folder, page=3)
