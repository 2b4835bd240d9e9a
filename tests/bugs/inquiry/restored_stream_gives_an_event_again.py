"""A keyed shot has two tries. A consumer gets it once, under its first. The archive is then lost, and restored from
a backup that `collect` made. As the manual says, the consumer starts from the beginning, and passes over its ids.

Right: it does not get the shot again, with the retry's id and time.
With CONTROL=1 the backup is a copy of the folder.
"""

import itertools
from pathlib import Path

from _late_retry import play
from rig import must, require, text
from rig.inquiry import CONTROL
from rig.surface import events


def case(folder: Path) -> None:
    for attempt in itertools.count():  # A start's number is random, and half of the orders show it.
        (folder / str(attempt)).mkdir()
        _, archive, retry, _ = play(folder / str(attempt))
        had = {each["label"]: each["id"] for each in events(archive)[1]}
        assert had["shot"] != retry.id
        if retry.id < had["shot"]:
            break
    backup = folder / "backup"
    must("cp", "-a", archive, backup) if CONTROL else text("collect", backup, archive)
    must("rm", "-r", archive)
    must("cp", "-a", backup, archive) if CONTROL else text("collect", archive, backup)
    code, lines, said = events(archive)
    again = [(each["label"], each["id"], each["caution"]) for each in lines if each["id"] not in had.values()]
    require(not again, f"the consumer has {had}, and now gets {again} as new. It exits {code}, and says {said!r}")
