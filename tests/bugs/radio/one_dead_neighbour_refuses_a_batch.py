"""One holder dies, and seven sound neighbours are left. A batch that is asked for just then is issued whole."""

import time
from pathlib import Path

import meshtime
from rig import BUILD, Mine, require, run


def case(folder: Path) -> None:
    mine = Mine(folder, 9, reach=4)
    mine.settle()
    (first,) = mine.stamp(4, "first")
    mine.stop(next(number for number in mine.running if number != 4 and run(
        BUILD / "bin/meshtime", "--device", mine.devices[number], "get", first.id, "--out", folder / "copy"
    ).returncode == 0))
    time.sleep(2)
    events = [meshtime.Event.of(b"pick %d" % n, retry_key=f"pick {n}", label=f"geophone 4, pick {n}")
              for n in range(3000)]
    failed = [outcome for outcome in mine.client(4).stamp_all(events, 120) if isinstance(outcome, meshtime.Error)]
    require(not failed, f"{len(failed)} events were not issued: {failed[:1]}")
