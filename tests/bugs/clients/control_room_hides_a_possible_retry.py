"""A keyed alarm is lost with its device's disk, and its client repeats the key twenty seconds later.

Right (docs/retries.md): every reader cautions that stamp, and gives it no gap. So `mine` and the page do not say that
the alarm arrived within a second of its event. With CONTROL=1 the alarm has no key, and is a new event.
"""

import os
import sys
from pathlib import Path

import meshtime
from rig import BUILD, SOURCE, require, run, status, until

sys.path.append(str(SOURCE / "tests/bugs/recorder"))
from every_reader_marks_a_possible_retry import MONITOR, anchored_mine, repeat_after_a_lost_disk  # noqa: E402

CONTROL = os.environ.get("CONTROL") == "1"


def case(folder: Path) -> None:
    with anchored_mine(folder) as mine:
        stamp = (mine.client(MONITOR).stamp(meshtime.Event.of(b"CH4 2.1%", carry=True, urgent=True)) if CONTROL
                 else repeat_after_a_lost_disk(mine)[1])
        assert stamp.may_be_retry != CONTROL
        until(lambda: stamp.id in str(status(mine.devices[0], "mine")), "the alarm")
        [shown] = [each for each in status(mine.devices[0], "mine")["alarms"] if each["id"] == stamp.id]
        said = run(BUILD / "bin/meshtime", "--device", mine.devices[0], "mine").stdout
    require(CONTROL or shown["delay_s"] is None or "retry" in str(shown),
            f"an alarm whose event was over 20 s ago is shown as {shown}, and as {said!r}")
