"""As corrected_date_hides_a_pause.py, but the daemons run through the pause. With CONTROL=1 the dates stay behind."""

import os
from pathlib import Path

import corrected_date_hides_a_pause


def case(folder: Path) -> None:
    os.environ["HOW"] = "runs"
    corrected_date_hides_a_pause.case(folder)
