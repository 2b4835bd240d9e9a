"""A gateway's old segments are retired while the mirror is off. The mirror says that it lacks them, so the operator
attaches them to the gateway again.

The mirror must then take them, or go on saying that it lacks them. With CONTROL=1 the mirror is not run in between.
"""

from pathlib import Path

from rig import confirmed, require, text, until
from rig.surface import CONTROL, close_for_good, events, ids_in, mirror_once, one_gateway


def case(folder: Path) -> None:
    mine = one_gateway(folder)
    archive, own, shelf = folder / "all", mine.archives[0], folder / "shelf"
    until(lambda: mirror_once(mine, archive)[0] == 0, "the mirror")
    issued = {mine.stamp(2, f"gas {turn}")[0].id for turn in range(50)}
    until(lambda: issued == ids_in(own), "the uploads")
    close_for_good(own)
    text("segments", "retire", own, confirmed(shelf), "--keep-days", 0)
    issued.add(later := mine.stamp(2, "later")[0].id)
    until(lambda: later in ids_in(own), "the later upload")
    if not CONTROL:
        assert mirror_once(mine, archive)[0] == 1
    text("segments", "attach", own, shelf)
    assert issued == ids_in(own)

    code, said = mirror_once(mine, archive)
    streamed, lines, warning = events(archive)
    require(len(lines) == len(issued) or code != 0,
            f"the mirror has {len(lines)} of the gateway's {len(issued)} stamps, and exits {code} with the remarks "
            f"{said['remarks']}. `events` exits {streamed} and says '{warning}'")
