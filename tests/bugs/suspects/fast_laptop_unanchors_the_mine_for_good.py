"""An anchored mine loses its power, and comes back before its feeds do, so it needs a new era. The authority's laptop
is a day fast. Every host has the right date, and so did each disk a minute ago. The feeds then return.

Right: the command refuses, or the mine is anchored again, at worst after another era on the right date.
With FEEDS=1 the feeds never stop. With CONTROL=1 the laptop is right. It needs `faketime`.
"""

import os
import time
from pathlib import Path

from rig import Bridge, require, run, until, within
from rig.hosts import COMMAND, CONTROL, Site, say, true_ns


def case(folder: Path) -> None:
    mine = Site(folder, 6, reach=5, anchors=range(3))
    words = COMMAND, "--device", mine.devices[4], "roster", "new-era", "--mine", mine.authority
    with Bridge(mine.devices[0]) as one, Bridge(mine.devices[1]) as two, Bridge(mine.devices[2]) as three:
        def anchored_in(era: int) -> bool:
            until(lambda: mine.client(4).now().era == era, "the era")
            within(90, mine.synchronized)
            one.wrong_ns = two.wrong_ns = three.wrong_ns = 0
            return within(100, lambda: mine.client(4).now().anchored)

        mine.await_anchor()
        if os.environ.get("FEEDS") != "1":
            one.wrong_ns = two.wrong_ns = three.wrong_ns = None
            mine.cut_power()
            mine.start()
            time.sleep(20)
        done = run("env", "NO_FAKE_STAT=1", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-f",
                   "+0" if CONTROL else "+1d", *words)
        say(done.returncode, done.stdout, done.stderr)
        if done.returncode != 0 or anchored_in(1):
            return
        again = run(*words)
        say(again.returncode, again.stdout, again.stderr)
        cured = again.returncode == 0 and anchored_in(2)
        say(mine.at(4, "status").stdout)
        answer = mine.client(4).now()
        require(cured, f"the command exits 0. After another (exit {again.returncode}) the mine is "
                       f"{answer.status.name}, not anchored, and {((answer.time_ns or 0) - true_ns()) / 1e9:.0f} s "
                       "ahead, with three sound feeds")
