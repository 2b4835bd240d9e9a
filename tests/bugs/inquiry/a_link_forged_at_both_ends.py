"""Two devices make up a link between them, and each bears the other out. Neither gap may rest on that."""

from pathlib import Path

from _forged_trails import judge


def case(folder: Path) -> None:
    judge(folder, "both issuers", with_trails=True)
