"""The roster has two histories. `mirror --relieve` reads two gateways of the other one, and sets their records aside.

The gateways must keep them, as the mirror does not hold them. With CONTROL=1 there is one history.
"""

import time
from pathlib import Path

from rig import Mine, confirmed, require, run, until
from rig.histories import OURS, THEIRS, part
from rig.surface import COMMAND, CONTROL, close_for_good, ids_in, mirror_once, mirror_words


def case(folder: Path) -> None:
    mine = Mine(folder, 8, reach=7, gateways=[0, 6, 7])
    for gateway in (6, 7):
        mine.settings[gateway]["gateway"]["keep_days"] = 0
    mine.settle()
    archive, theirs = folder / "all", (mine.archives[6], mine.archives[7])
    until(lambda: mirror_once(mine, archive)[0] == 0, "the mirror")
    if CONTROL:
        mine.cut(OURS, THEIRS)
        time.sleep(16)
    else:
        part(mine, between=lambda: mirror_once(mine, archive))
    apart = {mine.stamp(each, f"gas {each} {turn}")[0].id for each in (4, 5) for turn in range(10)}
    until(lambda: sum(len(apart & ids_in(each)) for each in mine.archives.values()) >= 40, "two archives of each")
    for own in theirs:
        close_for_good(own)
    run(*mirror_words(mine, confirmed(archive)), "--relieve")
    time.sleep(10)
    if not CONTROL:
        mine.heal()
        until(lambda: not run(COMMAND, "--device", mine.devices[0], "roster", "merge", "--mine",
                              mine.authority).returncode,
              "the merge")
        time.sleep(90)
    mirror_once(mine, archive)

    nowhere = apart.difference(*map(ids_in, (archive, *mine.archives.values())))
    require(not nowhere, f"the gateways gave them up, and {len(nowhere)} of {len(apart)} stamps are now in no archive")
