"""A stamp that was clear is exposed again, and its holders are told. Then its issuer is destroyed."""

import time
from pathlib import Path

import meshtime
from rig import require, until, within
from rig.fleet import say
from rig.sites import Site

DEVICES = 28


def tunnel(folder: Path) -> Site:
    mine = Site(folder, DEVICES, reach=2)
    mine.survey()
    mine.install(*range(DEVICES))
    mine.settle()
    return mine


def clear_stamp(mine: Site) -> meshtime.Stamp:
    """The checkpoint after a minute tells its holders that it is clear."""
    stamp, = mine.stamp(0, "roof fall")
    until(lambda: time.sleep(2) or mine.got(0, stamp.id)["clear"], "a clear stamp")
    time.sleep(65)
    say("clear, with copies at", mine.holders(stamp))
    return stamp


def lose_the_far_copy(mine: Site, stamp: meshtime.Stamp) -> None:
    far = [number for number in mine.holders(stamp) if number >= 10]
    mine.cut(range(10), range(10, DEVICES))
    mine.stop(*far)
    for number in far:
        mine.wipe(number)
    mine.start(*far)
    until(lambda: time.sleep(1) or mine.records(0)["exposed"], "the issuer to notice")
    time.sleep(25)
    say("exposed again, with copies at", mine.holders(stamp))


def require_heirs(mine: Site, stamp: meshtime.Stamp) -> None:
    mine.heal()
    if within(150, lambda: time.sleep(5) or max(mine.holders(stamp)) > 20):
        return
    exposed = {number: mine.records(number)["exposed"] for number in mine.holders(stamp)}
    require(any(exposed.values()), f"150 s after the heal, only {list(exposed)} have the stamp, and none reports it "
                                   "as exposed")
