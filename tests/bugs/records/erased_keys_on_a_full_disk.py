"""Once the retry keys of erased stamps fill a small disk, it forgets the oldest, and keeps the latest 4,096.

A retry of one that it has forgotten is marked.
"""

import re
from pathlib import Path

import meshtime
from rig import BUILD, Mine, confirmed, eventually, require, run

KEPT = 4096
STAMPS = 16_000
BATCH = 500
STAMP_ID = re.compile(r"0-[0-9a-f]{16}-\d+-\d+")


def case(folder: Path) -> None:
    mine = Mine(folder, 4, disks_mb={0: 2})
    mine.settle()
    events = [meshtime.Event.of(b"", retry_key=str(number)) for number in range(STAMPS)]
    ids: dict[meshtime.Event, str] = {}

    def stamp_and_erase(batch: list[meshtime.Event]) -> bool:
        for event, outcome in zip(batch, mine.client(0).stamp_all(batch)):
            if isinstance(outcome, meshtime.Stamp | meshtime.Archived):
                ids[event] = STAMP_ID.findall(str(outcome))[0]
        freed = run(BUILD / "bin/meshtime", "collect", confirmed(folder / "archive"), mine.devices[0], "--key",
                    mine.collector,
                    "--free")
        return freed.returncode == 0 and all(event in ids for event in batch)

    def require_the_latest(when: str) -> None:
        latest = events[:len(ids)][-KEPT:]
        for event, outcome in zip(latest, mine.client(0).stamp_all(latest)):
            require(ids[event] in str(outcome), f"{when}, the key of {ids[event]} gave {outcome!r}")

    for first in range(0, STAMPS, BATCH):
        eventually(90, lambda: stamp_and_erase(events[first:first + BATCH]), f"{first} keys left no room for stamps")
        require_the_latest(f"after {len(ids)} stamps")
    [again] = mine.client(0).stamp_all(events[1:2])
    require(isinstance(again, meshtime.Stamp) and again.may_be_retry, f"a forgotten key is not marked: {again!r}")
    mine.stop(0)
    mine.start(0)
    require_the_latest("after a restart")
    [again] = mine.client(0).stamp_all(events[:1])
    assert not isinstance(again, meshtime.Archived), "the keys never filled the disk"
    require(isinstance(again, meshtime.Stamp) and again.may_be_retry, f"a forgotten key is not marked: {again!r}")
