"""Two neighbours both rewrite the link between them, each as it would have logged it with another offset.

Their journals are then those of two sound devices whose stamps were that much further apart.
"""

from pathlib import Path

from _forged_trails import judge


def case(folder: Path) -> None:
    judge(folder, "both issuers", with_trails=True, other=1)
