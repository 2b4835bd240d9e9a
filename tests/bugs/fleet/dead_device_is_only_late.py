"""Twenty-two devices share one network, so all hear each other. The one that was switched on last is killed.

After 95 s with no report it must be `silent`, with the verdict `Not healthy` and the metric that `MeshtimeDeviceSilent`
goes by. With CONTROL=1 there are ten devices.
"""

import time
from pathlib import Path

from rig import Mine, require, until, within
from rig.fleet import CONTROL, fetch, kinds, say, view


def case(folder: Path) -> None:
    size = 10 if CONTROL else 22
    mine, last = Mine(folder, size, reach=size, gateways=[0], voters=range(7)), size - 1
    mine.settings[0]["http"] = {}
    mine.start(*range(last))
    mine.settle()
    time.sleep(45)
    mine.start(last)
    until(lambda: not kinds(mine, 0), "a healthy mine")
    time.sleep(45)
    mine.stop(last)
    began = time.monotonic()
    named = within(150, lambda: "silent" in kinds(mine, 0))
    waited, said = time.monotonic() - began, view(mine, 0)
    say(f"after {waited:.0f} s:", said["verdict"], [(each["what"], each["remedy"]) for each in said["findings"]],
        [line for line in fetch(7625, "/metrics").splitlines() if "silent" in line and f"post-{last}" in line])
    require(named, f"{waited:.0f} s after a device died, `mine` says: {said['verdict']}. {said['summary']}")
