"""One page of a mirror's segment is zeroed. `segments mend` and the mirror make the archive whole again.

A new consumer then reads from the beginning. It must get each event once, or be told that some come again.
With CONTROL=1 no page is zeroed.
"""

from collections import Counter
from pathlib import Path

from rig import require, text, until
from rig.surface import CONTROL, close_for_good, events, ids_in, mirror_once, one_gateway


def case(folder: Path) -> None:
    mine = one_gateway(folder)
    archive = folder / "all"
    issued = {stamp.id for turn in range(150) for stamp in mine.stamp(2, *(f"gas {turn} {n}" for n in range(4)))}
    until(lambda: mirror_once(mine, archive)[0] == 0 and ids_in(archive) == issued, "the mirror")
    close_for_good(archive)
    segment, = archive.glob("segments/0*.db")
    if not CONTROL:
        with segment.open("r+b") as file:
            file.seek(segment.stat().st_size // 4096 // 2 * 4096)
            file.write(bytes(4096))
    text("segments", "mend", archive)
    until(lambda: mirror_once(mine, archive)[0] == 0 and ids_in(archive) == issued, "the refill")

    code, lines, said = events(archive)
    twice = [name for name, count in Counter(each["id"] for each in lines).items() if count > 1]
    require(not twice or said, f"{len(twice)} of {len(issued)} events come twice, with exit {code} and no warning")
