"""A device of 0.7 loses its disk among upgraded neighbours. A retry gets the first record, which they hold.

CONTROL=1 leaves the neighbours on 0.7 too.
"""

from pathlib import Path

from rig import BUILD, Mine, require
from rig.inquiry import CONTROL
from rig.old_release import released, use


def case(folder: Path) -> None:
    old = released("0.7")
    use(old)
    mine = Mine(folder, 6, reach=5)
    use(old if CONTROL else BUILD)
    mine.start(0, 1, 3, 4, 5)
    use(old)
    mine.start(2)
    mine.settle()
    first, = mine.stamp(2, "shot", keyed=True)
    assert first.copies == 3, first
    mine.stop(2)
    mine.wipe(2)
    mine.start(2)
    retry, = mine.stamp(2, "shot", keyed=True)
    require(retry.id == first.id, f"the retry of {first.id} is a new stamp, {retry.id}")
