"""A cursor of 0.7 has no file `told`. A poll that has nothing to say must still note what its sum stands for."""

import runpy
from pathlib import Path


def case(folder: Path) -> None:
    runpy.run_path(str(Path(__file__).with_name("revisions.py")))["case"](folder, keeps_told=False)
