"""An authority's folder that is restored from a backup, and given the present spreadsheet."""

import shutil
from pathlib import Path

from rig import Mine, text
from rig.fleet import at, say, spread


def back_up(mine: Mine) -> None:
    shutil.copytree(mine.authority, mine.folder / "backup")


def restore(mine: Mine, sheet: Path, merge_first: bool = False) -> None:
    """Loads the list in the office, and does at the mine what `install` then advises.
    With `merge_first`, nothing forks."""
    shutil.rmtree(mine.authority)
    shutil.copytree(mine.folder / "backup", mine.authority)
    if merge_first:
        text("--device", mine.devices[0], "roster", "merge", "--mine", mine.authority)
    say(text("--device", mine.folder / "office", "roster", "enrol", "--mine", mine.authority, "--csv", sheet))
    refusal = at(mine, 0, "roster", "install", mine.roster).stderr
    if "roster merge" in refusal:
        say(refusal, text("--device", mine.devices[0], "roster", "merge", "--mine", mine.authority))
    spread(mine)
