"""A daemon hears of two updates in quick succession, and is stopped at once. Its folder has both."""

import signal
from pathlib import Path

from rig import Mine, require, status, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 7)
    mine.start(0, 1)
    for version, place in enumerate(("east", "west"), 2):
        text("roster", "place", "--mine", mine.authority, "post-2", place)
        mine.install(0)
        until(lambda: status(mine.devices[1])["roster_version"] == version, "the update to spread")
    mine.stop(1, how=signal.SIGTERM)
    require((mine.devices[1] / "roster").read_bytes() == mine.roster.read_bytes(), "the folder has an old roster")
