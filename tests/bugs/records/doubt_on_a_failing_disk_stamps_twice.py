"""Keyed stamps are in doubt on a disk that takes no writes, and the device restarts out of reach. None stamps twice."""

import re
import resource
import time
from pathlib import Path

import meshtime
from rig import Mine, archived, require, text, until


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
    print(first[0])
    assert any(re.search("signed as", str(outcome)) for outcome in first), first
    time.sleep(3)
    mine.stop(0)
    mine.cut([0], [1, 2, 3])
    mine.start(0)
    print(mine.client(0).stamp_all(events, timeout_s=40)[0])
    mine.heal()
    time.sleep(10)
    text("collect", folder / "archive", *mine.devices, "--key", mine.collector)
    twice = {label: ids for label, ids in archived(folder / "archive").items() if label in labels and len(ids) > 1}
    require(not twice, f"{len(twice)} of {len(labels)} retry keys stamped twice, such as {list(twice.items())[:1]}")
