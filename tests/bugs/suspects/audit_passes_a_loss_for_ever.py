"""A sensor stamps a tremor, and then an alarm, which overtakes it. A fall takes the sensor and both holders, which are
retired for good. The mirror's archive has a gap that nothing can fill.

Right: the manual's daily `seal && audit` fails, at the latest a year on. With CONTROL=1 the holders survive, and there
is no gap. It needs `faketime`.
"""

import time
from pathlib import Path

import meshtime
from rig import archived, require, run, text, within
from rig.hosts import CABLE, COMMAND, CONTROL, Site, command, say

SENSOR = 7


def case(folder: Path) -> None:
    mine, archive = Site(folder, 8, reach=7, gateways=[0], voters=range(5)), folder / "srv"
    mine.settings[0]["gateway"]["listen"] = CABLE
    mine.cut([SENSOR], range(5))
    mine.settle()
    sensor = mine.client(SENSOR)
    assert sensor.wait_delivered(mine.stamp(SENSOR, "reading")[0].id, 120)
    time.sleep(10)
    mine.stamp(SENSOR, "tremor")
    assert sensor.wait_delivered(sensor.stamp(meshtime.Event.of(b"CH4", label="alarm", urgent=True)).id)
    fall = [SENSOR] if CONTROL else [5, 6, SENSOR]
    mine.stop(*fall)
    within(150, lambda: time.sleep(2) or "tremor" in archived(mine.archives[0]))
    for number in fall:
        text("roster", "retire", f"post-{number}", "--mine", mine.authority, "--for-good")
    mine.install(0)
    time.sleep(45)
    text("mirror", archive, "--key", mine.collector, "--gateway", CABLE)
    text("seal", archive)
    done = run("env", "NO_FAKE_STAT=1", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-f", "+365d",
               COMMAND, "audit", archive)
    say(done.stdout, done.stderr)
    require("tremor" in archived(archive) or done.returncode != 0,
            f"`audit` exits 0 a year after a stamp was lost for good. `timeline` exits "
            f"{command('timeline', archive).returncode}, `events` {command('events', archive).returncode}, "
            f"and `mine` says {mine.view(0)['verdict']}")
