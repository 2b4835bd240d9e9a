"""An issuer, or its neighbours in turn, make up a link that its other end never logged."""

from pathlib import Path

from _forged_trails import judge


def case(folder: Path) -> None:
    judge(folder, "one neighbour", "two neighbours", "the near issuer", "the far issuer", with_trails=True)
