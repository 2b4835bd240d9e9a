"""A shot, an alarm 20 s later, and then a second try of the shot, which has no time of its own."""

import contextlib
import time
from pathlib import Path

from meshtime import Stamp
from rig import Bridge, Mine, until
from rig.inquiry import collected

OTHERS, HOLDERS, ISSUER = range(5), (5, 6), 7


def play(folder: Path) -> tuple[Path, Stamp, Stamp]:
    """Gives the archive, the retry and the alarm."""
    mine = Mine(folder, 8, reach=7, anchors=range(3), voters=range(4))
    with contextlib.ExitStack() as feeds:
        for anchor in range(3):
            feeds.enter_context(Bridge(mine.devices[anchor]))
        mine.start(*OTHERS)
        mine.settle()
        mine.start()
        until(lambda: all(mine.client(each).now().anchored for each in range(8)), "an anchored mine")
        mine.cut([ISSUER], OTHERS)  # So that HOLDERS get its copies.
        time.sleep(3)
        shot, = mine.stamp(ISSUER, "shot", keyed=True)
        mine.stop(*HOLDERS, ISSUER)
        mine.wipe(ISSUER)
        mine.heal()
        mine.cut([ISSUER], [0, 1, 2, 4])
        time.sleep(15)
        mine.start(ISSUER)
        for reading in range(4):
            time.sleep(0.5)
            mine.stamp(ISSUER, f"reading {reading}")
        alarm, = mine.stamp(4, "gas alarm")
        retry, = mine.stamp(ISSUER, "shot", keyed=True)
        assert retry.id != shot.id and not (retry.answer.interval or retry.answer.group_interval), (shot, retry)
        mine.heal()
        mine.settle()
        mine.stamp(ISSUER, "reading with a time")
        time.sleep(25)
    return collected(mine), retry, alarm
