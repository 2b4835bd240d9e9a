"""With no survey, two devices make up a link between them. No gap with trails may miss."""

from pathlib import Path

from _forged_trails import judge


def case(folder: Path) -> None:
    judge(folder, "both issuers", with_trails=True, surveyed=False)
