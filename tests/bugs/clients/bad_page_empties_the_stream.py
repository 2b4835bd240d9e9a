"""The last page of an archive's newest segment is zeroed. That page has the order of arrival.

`events` must give every event or say that it leaves some out, and must give them all once the archive has been mended
and filled again. With CONTROL=1 no page is zeroed.
"""

from pathlib import Path

from rig import archived, require, text, until
from rig.surface import CONTROL, close_for_good, events, ids_in, mirror_once, one_gateway, zero_the_order


def case(folder: Path) -> None:
    mine = one_gateway(folder)
    archive = folder / "all"
    issued = {stamp.id for turn in range(150) for stamp in mine.stamp(2, *(f"gas {turn} {n}" for n in range(4)))}
    until(lambda: mirror_once(mine, archive)[0] == 0 and ids_in(archive) == issued, "the mirror")
    close_for_good(archive)
    if not CONTROL:
        zero_the_order(archive)
    code, lines, said = events(archive)

    text("segments", "mend", archive)
    until(lambda: mirror_once(mine, archive)[0] == 0 and len(archived(archive)) == len(issued), "the refill")
    later = ids_in(archive)
    require((len(lines) == len(issued) or (code == 1 and said)) and later == issued,
            f"`events` gives {len(lines)} of {len(issued)}, exits {code} and says '{said}'. "
            f"After the mending, `timeline` has all, and `events` gives {len(later)}")
