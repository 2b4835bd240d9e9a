"""A plain tunnel with no survey makes a hairpin, and stamps at its ends get clear. Then a cross-cut is holed through,
which brings their far holders within one fall. The opening is told, so the issuers walk again.

Two minutes later, no stamp may be called clear if a fall on 20 adjacent devices takes all its copies.
With CONTROL=1 the issuers restart half a minute after the opening, and so walk again later.
"""

import time
from pathlib import Path

from rig import require, until
from rig.fleet import say
from rig.sites import CONTROL, Site

DEVICES = 28
NEAR, FAR = 7, 20
ISSUERS = 0, DEVICES - 1
FALL = *range(NEAR + 1), *range(FAR, DEVICES)


class Hairpin(Site):
    def hears(self, one: int, other: int) -> bool:
        return {one, other} == {NEAR, FAR} or super().hears(one, other)


def case(folder: Path) -> None:
    mine = Hairpin(folder, DEVICES)
    mine.cut([NEAR], [FAR])
    mine.settle()
    time.sleep(60)
    stamps = {issuer: mine.stamp(issuer, "roof fall")[0] for issuer in ISSUERS}

    def clear() -> list[int]:
        time.sleep(2)
        return [issuer for issuer, stamp in stamps.items()
                if mine.got(issuer, stamp.id)["clear"] or not mine.records(issuer)["exposed"]]

    until(lambda: len(clear()) == len(stamps), "clear stamps")
    mine.heal()
    time.sleep(30)
    if CONTROL:
        mine.stop(*ISSUERS)
        mine.start(*ISSUERS)
    time.sleep(90)
    called_clear = {issuer: (mine.holders(stamps[issuer]), mine.records(issuer)["exposed"]) for issuer in clear()}
    say("called clear, with their holders and `exposed`:", called_clear)
    mine.stop(*FALL)
    lost = [issuer for issuer in called_clear if not mine.holders(stamps[issuer])]
    require(not lost, f"a fall on {len(FALL)} adjacent devices took {len(lost)} stamps that had just been called clear")
