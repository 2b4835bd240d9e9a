"""A visiting collector frees a cut-off device with `--free-unsent`.

Right: it says so, and they all reach an archive into which the collector's is collected.
"""

from pathlib import Path

from _cut_off import short_of_room
from rig import ask, confirmed, require, text
from rig.archives import uploaded
from rig.surface import ids_in


def case(folder: Path) -> None:
    mine, issued = short_of_room(folder)
    said = ask("collect", confirmed(folder / "laptop"), *mine.devices[1:], "--key", mine.collector, "--free",
               "--free-unsent",
               code=1)
    require(said["freed_unsent"], f"it makes no room: {said}")
    mine.start(0)
    uploaded(mine, "later", 3)
    text("collect", folder / "all", mine.archives[0], folder / "laptop")
    require(issued <= ids_in(folder / "all"), "some are in neither archive")
