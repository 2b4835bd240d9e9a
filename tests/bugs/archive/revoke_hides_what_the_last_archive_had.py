"""The next archive has been begun, as archive.md says. A device is stolen, and revoked through its last stamp.

Its earlier stamps must stay trusted, or be listed as in doubt. With CONTROL=1 the mirror keeps its first archive.
"""

import time
from pathlib import Path

from rig import Mine, must, require, text, until
from rig.archives import CONTROL, command, own_cache, states, uploaded
from rig.fleet import change
from rig.surface import mirror_once, mirror_words


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive = Mine(folder, 6, reach=5, gateways=[0]), folder / "all"
    mine.settings[0]["gateway"] |= {"listen": "127.0.2.1", "keep_days": 0}
    mine.settle()
    [shot] = mine.stamp(2, "shot")
    for number in range(3):
        uploaded(mine, f"last month {number}")
    text("segments", "mend", mine.archives[0])
    assert mirror_once(mine, archive)[0] == 0
    text("segments", "confirm", archive)
    must(*mirror_words(mine, archive), "--relieve")
    until(lambda: "retired" in states(mine.archives[0]), "the relief")
    finished = archive if CONTROL else archive.rename(folder / "finished")

    [last] = mine.stamp(2, "last in safe hands")
    uploaded(mine, "later", 3)
    time.sleep(2)
    mirror_once(mine, archive)
    mine.stop(2)
    said = change(mine, 0, "revoke", "post-2", "--archive", archive, "--through", last.id)
    checked = command("verify", shot.id, "--archive", finished, "--roster", mine.roster)
    require(checked.returncode == 0 or "In doubt" in said,
            f"{shot.id} is now {checked.stdout[:8]}, and `revoke` listed nothing: {said.splitlines()[1:4]}")
