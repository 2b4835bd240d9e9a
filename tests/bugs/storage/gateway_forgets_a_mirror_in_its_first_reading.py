"""A mirror begins to read a gateway, and is interrupted before the end. A second one begins later, with a key of its
own, and relieves that gateway.

Right (docs/archive.md, Retention): "A gateway waits up to 30 more days for any mirror that began earlier."
With CONTROL=1 the earlier mirror had once read the gateway to its end, while that was all but empty.
"""

import json
import subprocess
import time
from pathlib import Path
from typing import Any

from rig import Mine, archived, confirmed, require, status, text, until, within
from rig.archives import COMMAND, CONTROL, GATEWAY, command, grow_to, own_cache, states, uploaded
from rig.histories import enrol
from rig.surface import pause


def case(folder: Path) -> None:
    own_cache(folder)
    mine = Mine(folder, 4, gateways=[0])
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, "keep_days": 0}
    enrol(mine.authority, folder / "second")
    mine.install(*range(4))
    earlier = folder / "earlier"

    def words(archive: Path, key: Path) -> list[str]:
        return [*map(str, ("--json", "mirror", archive, "--key", key, "--roster", mine.roster, "--gateway", GATEWAY))]

    def mirror(archive: Path, key: Path, *more: str) -> Any:
        return json.loads(command(*words(archive, key), *more).stdout)

    def held(archive: Path) -> set[str]:
        return {each for ids in archived(archive).values() for each in ids}

    mine.settle()
    uploaded(mine, "first")
    if CONTROL:
        until(lambda: not mirror(earlier, mine.collector)["lacking"], "the earlier mirror")
    issued = set(grow_to(mine, 8000))
    until(lambda: all(status(each)["backlog"] == 0 for each in mine.devices), "the upload")
    text("segments", "mend", mine.archives[0])

    reading = subprocess.Popen([COMMAND, *words(earlier, mine.collector)], stdout=subprocess.DEVNULL)
    while sum(file.stat().st_size for file in earlier.glob("segments/0*.open")) < 50_000:
        time.sleep(0.001)
    pause(reading.pid)
    reading.kill()
    reading.wait()
    begun = len(held(earlier))
    assert begun < len(issued), "it has read all"

    said = mirror(confirmed(folder / "later"), folder / "second", "--relieve")["remarks"]
    within(20, lambda: "here" not in states(mine.archives[0]))
    lacking = mirror(earlier, mine.collector)["lacking"]
    require(issued <= held(earlier),
            f"the later mirror remarks {said}, and the gateway gives its records up. The earlier one had {begun} "
            f"stamps, and now lacks {len(issued - held(earlier))} of {len(issued)}: {lacking}")
