"""Two devices make up a link between them. The gap with trails, which stands beside the proven one, then misses."""

from pathlib import Path

from _forged_trails import judge


def case(folder: Path) -> None:
    judge(folder, "both issuers", with_trails=True)
