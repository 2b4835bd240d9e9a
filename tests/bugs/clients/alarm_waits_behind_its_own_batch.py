"""A gas monitor hands over 1,100 readings and then an alarm, in one call. Its neighbours have just fallen silent.

An alarm is signed at once, whatever waits for copies, so after 8 s it must not come back as never sent.
With CONTROL=1 the alarm is first in the batch.
"""

import os
from pathlib import Path

import meshtime
from rig import Mine, archived, eventually, require


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=[0])
    mine.settle()
    batch = [meshtime.Event.of(b"CH4 0.%d%%" % number, carry=True) for number in range(1100)]
    place = 0 if os.environ.get("CONTROL") == "1" else len(batch)
    batch.insert(place, meshtime.Event.of(b"CH4 2.1%", label="gas alarm", carry=True, urgent=True))
    mine.cut([3], [0, 1, 2, 4])
    outcome = mine.client(3).stamp_all(batch, timeout_s=8)[place]
    mine.heal()
    require(not isinstance(outcome, meshtime.Unreachable), f"the alarm was never sent: {outcome}")
    eventually(120, lambda: "gas alarm" in archived(mine.archives[0]), "the alarm is in no archive")
