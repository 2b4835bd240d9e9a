"""In an anchored mine, an event is captured before `new-era` is run, and stamped in the next era with no retry key.

Right: its bounds on true time are those of the capture, and its record and the archive verify.
"""

import time
from pathlib import Path

import meshtime
from rig import Bridge, Mine, require, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, anchors=[0, 1])
    with Bridge(mine.devices[0]), Bridge(mine.devices[1]):
        mine.settle()
        client = mine.client(3)
        until(lambda: client.now().anchored, "an anchored mine")
        time.sleep(5)
        then = client.now()
        text("roster", "new-era", "--mine", mine.authority, "--device", mine.devices[0],
             *(f"--alive=post-{number}" for number in range(5)))
        until(lambda: client.now().era == 1, "the new era")
        stamp = client.stamp(meshtime.Event.of(b"tremor", at=then.moment))
        was, got = then.true_interval, stamp.answer.true_interval
        assert was
        require(got and got.earliest_ns <= was.latest_ns and was.earliest_ns <= got.latest_ns, f"{got} misses {was}")
        require(meshtime.verify(stamp.record, mine.roster, b"tremor")["verified"], "the record does not verify")
        time.sleep(30)
        mine.stop()
    text("collect", folder / "archive", *mine.devices, "--roster", mine.roster)
    print(text("audit", folder / "archive"), text("timeline", folder / "archive"))
