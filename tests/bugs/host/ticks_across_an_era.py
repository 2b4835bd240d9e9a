"""A loop over ticks is busy while a new era starts, an hour on. Its next tick fails, or counts what was missed."""

import time
from pathlib import Path

import meshtime
from rig import Mine, require, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4)
    mine.settle()
    ticks = mine.client(2).ticks(10**9)
    next(ticks)
    began = time.monotonic()
    text("roster", "new-era", "--mine", mine.authority, "--device", mine.devices[2],
         "--date", time.strftime("%FT%TZ", time.gmtime(time.time() + 3600)))
    until(lambda: mine.client(2).now().era == 1 and mine.synchronized(), "the new era")
    try:
        missed = next(ticks).missed
    except meshtime.Refused:
        return
    away = time.monotonic() - began
    require(abs(missed - away) < 3, f"it counts {missed} ticks as missed in {away:.0f} s")
