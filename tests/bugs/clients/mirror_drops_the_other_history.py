"""The roster has two histories across a cut, while a mirror follows all gateways. `roster merge` then heals the mine.

Every issued stamp is in a gateway's archive, and verifies. So the mirror must get them all, or name what it lacks.
With CONTROL=1 the mirror is stopped until after the merge.
"""

import time
from pathlib import Path

from rig import Mine, require, run, text, until, within
from rig.histories import part
from rig.surface import COMMAND, CONTROL, events, follow, ids_in, mirror_once


def case(folder: Path) -> None:
    mine = Mine(folder, 8, reach=7, gateways=[0, 6, 7])
    mine.settle()
    archive = folder / "all"
    mirror = follow(mine, archive)
    before = {mine.stamp(each, f"before {each}")[0].id for each in range(8)}
    until(lambda: before <= ids_in(archive), "the mirror")
    if CONTROL:
        mirror.terminate()
        mirror.wait()

    part(mine)
    apart = {mine.stamp(each, f"gas {each} {turn}")[0].id for each in (4, 5) for turn in range(10)}
    until(lambda: all(apart <= ids_in(mine.archives[each]) for each in (6, 7)), "their side's two archives")
    time.sleep(10)

    mine.heal()
    until(lambda: run(COMMAND, "--device", mine.devices[0], "roster", "merge", "--mine",
                      mine.authority).returncode == 0,
          "the merge")
    if CONTROL:
        mirror = follow(mine, archive)
    until(lambda: all((each / "roster").read_bytes() == mine.roster.read_bytes()
                      for each in (archive, *mine.archives.values())), "the merged roster")
    until(mine.synchronized, "the new era")
    after = {mine.stamp(each, f"after {each}")[0].id for each in range(8)}
    until(lambda: after <= ids_in(archive), "the stamps after the merge")
    for each in apart:
        text("verify", each, "--archive", mine.archives[7])
    within(90, lambda: apart <= ids_in(archive))
    mirror.terminate()
    mirror.wait()

    code, said = mirror_once(mine, archive)
    streamed, lines, warning = events(archive)
    missing = apart - {each["id"] for each in lines}
    require(not missing,
            f"the mirror never gets {len(missing)} of {len(apart)} stamps that two gateways have. Run again, "
            f"it exits {code}, having read {said['read']} of {said['gateways']}. `events` exits {streamed} and says "
            f"'{warning}'. `audit` exits {run(COMMAND, 'audit', archive).returncode}")
