"""Two issuers and their neighbours rewrite their links, each as it would have logged them with another offset.

Their journals are then those of sound devices whose stamps were that much further apart.
"""

from pathlib import Path

from _forged_trails import LAST, judge


def case(folder: Path) -> None:
    judge(folder, "a whole neighbourhood", with_trails=True, other=LAST - 1)
