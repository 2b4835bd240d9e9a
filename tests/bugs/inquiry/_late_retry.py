"""A keyed shot, whose issuer then loses its disk while its holders are down. After an alarm, the client retries."""

import time
from collections.abc import Callable
from pathlib import Path

from meshtime import Stamp
from rig import Mine
from rig.inquiry import meshtime_run

OTHERS, HOLDERS, ISSUER = range(5), (5, 6), 7


def play(folder: Path, between: Callable[[Path], object] = lambda _: None) -> tuple[Mine, Path, Stamp, Stamp]:
    """Gives the stopped mine, its archive, the retry and the alarm. `between` gets the archive with the first try."""
    mine, archive = Mine(folder, 8, reach=7, voters=range(4)), folder / "archive"
    mine.start(*OTHERS)
    mine.settle()
    mine.start()
    mine.settle()
    mine.cut([ISSUER], OTHERS)  # So that HOLDERS get its copies.
    time.sleep(3)
    shot, = mine.stamp(ISSUER, "shot", keyed=True)
    mine.stop(*HOLDERS, ISSUER)
    meshtime_run("collect", archive, *mine.devices[len(OTHERS):], "--roster", mine.roster)
    mine.wipe(ISSUER)
    mine.heal()
    between(archive)
    mine.start(ISSUER)
    mine.settle()
    alarm, = mine.stamp(0, "alarm")
    time.sleep(2)
    retry, = mine.stamp(ISSUER, "shot", keyed=True)
    assert retry.id != shot.id
    mine.stop()
    meshtime_run("collect", archive, *mine.devices[:len(OTHERS)], mine.devices[ISSUER])
    return mine, archive, retry, alarm
