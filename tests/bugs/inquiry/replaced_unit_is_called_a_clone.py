"""A device behind a fall is taken for dead, and a new unit with a key of its own replaces it. Both stamp until the
fall is cleared.

Right: both are sound, and no key ran twice, so the audit finds no fault and puts no stamp in doubt.
With CONTROL=1, the old unit is really dead.
"""

import time
from pathlib import Path

from rig import BUILD, Mine, archived, require, run, until
from rig.units import CONTROL, add_spare, replace


def case(folder: Path) -> None:
    mine = Mine(folder, 7, gateways=[0], voters=range(4))
    unit = add_spare(mine, [1, 2, 3])
    mine.start(*range(7))
    mine.settle()
    stamps = mine.stamp(6, "before the fall")
    mine.cut(range(4), range(4, 7))
    if CONTROL:
        mine.stop(6)
    replace(mine, 6, unit, gateway=0)
    for turn in range(4):
        for number in [unit] if CONTROL else [unit, 6]:
            stamps += mine.stamp(number, f"{number}-{turn}")
        time.sleep(2)
    mine.heal()
    until(lambda: len(archived(mine.archives[0])) == len(stamps), "the stamps to be archived")
    audit = run(BUILD / "bin/meshtime", "audit", mine.archives[0])
    doubted = sum(run(BUILD / "bin/meshtime", "verify", stamp.id, "--archive", mine.archives[0]).returncode != 0
                  for stamp in stamps)
    require(audit.returncode == 0 and not doubted,
            f"{doubted} of {len(stamps)} sound stamps are in doubt: {audit.stdout.splitlines()[0]}")
