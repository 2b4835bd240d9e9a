"""A second mirror is off while the first relieves the gateway, so it misses an event. It comes back, its consumer
deals with later events, and is then restarted from its saved cursor.

Right: the consumer gets the event, or one of its two runs is told that events are left out.
With CONTROL=1 the consumer runs for 30 s more before its restart.
"""

import json
import subprocess
import time
from pathlib import Path

from rig import Mine, archived, confirmed, require, run, text, until
from rig.archives import COMMAND, CONTROL, GATEWAY, uploaded
from rig.surface import events, follow, mirror_once, mirror_words


def case(folder: Path) -> None:
    mine, first, second = Mine(folder, 4, gateways=[0]), folder / "first", folder / "second"
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, "keep_days": 0}
    mine.settle()
    uploaded(mine, "seen")
    for archive in (first, second):
        until(lambda: mirror_once(mine, archive)[0] == 0, "a mirror")
    cursor = events(second)[1][-1]["cursor"]
    uploaded(mine, "missed")
    text("segments", "mend", mine.archives[0])
    until(lambda: run(*mirror_words(mine, confirmed(first)), "--relieve")
          and "missed" not in archived(mine.archives[0]), "relief")

    out, err = folder / "out", folder / "err"
    with out.open("wb") as lines, err.open("wb") as warnings:
        consumer = subprocess.Popen([COMMAND, "events", second, "--follow", "--after", cursor],
                                    stdout=lines, stderr=warnings)
    time.sleep(0.5)
    follow(mine, second)
    until(lambda: "\tlacks " in (second / "sources").read_text(), "the mirror's note")
    mine.stamp(0, "later")
    until(lambda: '"later"' in out.read_text(), "the later event")
    time.sleep(30 * CONTROL)
    consumer.terminate()
    consumer.wait()
    got = [json.loads(line) for line in out.read_text().splitlines()]
    uploaded(mine, "last")
    until(lambda: "last" in archived(second), "the last event")
    code, rest, warning = events(second, "--after", got[-1]["cursor"])
    labels = [each["label"] for each in got + rest]
    require("missed" in labels or bool(err.read_text() or warning),
            f"the consumer got {labels}, never `missed`, and was told nothing: exit {code}")
