"""Keyed stamps are in doubt on a disk that takes no writes, and the device restarts out of reach. Each is one event."""

import re
import resource
import time
from pathlib import Path

import meshtime
from _tries import require_one_event_each, try_again
from rig import Mine, until


def case(folder: Path) -> None:
    mine = Mine(folder, 4, reach=3)
    mine.start(1, 2, 3)
    daemon = mine.launch(0, "env", "--ignore-signal=XFSZ")
    until(lambda: mine.answers(0), "device 0")
    until(lambda: mine.stamp(0, "warm-up", keyed=True)[0].copies == 3, "two holders")
    resource.prlimit(daemon.pid, resource.RLIMIT_FSIZE, (0, 0))  # Every write to a file now fails.
    labels = [f"event {number}" for number in range(20)]
    events = [meshtime.Event.of(label.encode(), retry_key=label, label=label) for label in labels]
    first = mine.client(0).stamp_all(events, timeout_s=40)
    signed = {label: found[1] for label, outcome in zip(labels, first)
              if (found := re.search("signed as ([^,]+)", str(outcome)))}
    assert signed, first
    time.sleep(3)
    mine.stop(0)
    mine.cut([0], [1, 2, 3])
    mine.start(0)
    try_again(mine, labels)
    require_one_event_each(mine, signed)
