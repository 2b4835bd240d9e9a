"""A keyed event whose record has been freed is repeated. The answer is final, and names its stamp."""

from pathlib import Path

import meshtime
from rig import Mine, confirmed, require, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start()
    event, device = meshtime.Event.of(b"gas alarm", retry_key="alarm 1"), mine.client(2)
    stamp = device.stamp(event)

    def is_freed() -> bool:
        text("collect", confirmed(folder / "archive"), mine.devices[2], "--key", mine.collector / "key", "--free",
             "--roster", mine.roster)
        return not isinstance(device.stamp_all([event])[0], meshtime.Stamp)

    until(is_freed, "the record to be freed")
    outcome = device.stamp_all([event])[0]
    require(isinstance(outcome, meshtime.Archived) and stamp.id in str(outcome), f"it is told {outcome!r}")
