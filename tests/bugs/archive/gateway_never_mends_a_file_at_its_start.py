"""While a gateway is off, `segments mend` closes its archive's open file, and a sector of that segment then goes bad.

Right (docs/gateways.md, Records): the gateway keeps what is sound, and new stamps reach the archive.
With CONTROL=1 one more stamp has been archived before the sector goes bad, so the open file is not empty.
"""

from pathlib import Path

from rig import archived, require, until, within
from rig.archives import CONTROL, bad_sector, own_cache, pages_of_rows
from rig.surface import close_for_good, one_gateway


def case(folder: Path) -> None:
    own_cache(folder)
    mine = one_gateway(folder)
    archive = mine.archives[0]

    def archive_and_stop(label: str) -> None:
        mine.stamp(3, label)
        until(lambda: label in archived(archive), label)
        mine.stop(0)

    archive_and_stop("gas")
    close_for_good(archive)
    [segment] = archive.glob("segments/0*.db")
    if CONTROL:
        mine.start(0)
        archive_and_stop("blast")
    bad_sector(segment, pages_of_rows(segment)[-1])
    mine.start(0)
    mine.settle()
    mine.stamp(3, "roof fall")
    require(within(120, lambda: "roof fall" in archived(archive)),
            f"the new stamp is in no archive after 120 s: {[x for x in mine.log(0).splitlines() if 'error' in x]}")
