"""A stamp at one end of a thin tunnel, which is called clear only once it would outlast a fall of 20 devices."""

import time
from pathlib import Path
from typing import Any

import meshtime
from rig import Mine, ask, eventually, require

DEVICES = 28
FALL = range(20)


def gets_clear_after_a_cut(mine: Mine, folder: Path, *, is_surveyed: bool = True) -> None:
    """With no survey its ends may lie side by side, so `get` must not vouch for what `status` no longer reports."""
    mine.start()

    def is_clear(stamp: meshtime.Stamp) -> bool:
        return ask("--device", mine.devices[0], "get", stamp.id, "--out", folder / stamp.id).get("clear") is True

    def records() -> dict[str, Any]:
        said: dict[str, Any] = ask("--device", mine.devices[0], "status")["records"]
        return said

    def survives(stamp: meshtime.Stamp, number: int) -> bool:
        try:
            return mine.client(number).get(stamp.id).record == stamp.record
        except meshtime.Refused:
            return False

    mine.settle()
    mine.cut(range(10), range(10, DEVICES))
    stamp, = mine.stamp(0, "behind a cut")
    time.sleep(15)
    require(not is_clear(stamp), "a stamp that ten devices hem in is called clear")
    require(records().get("exposed") == 1 and records()["exposed_for_s"] >= 15, "status does not show it as exposed")
    mine.heal()
    eventually(90, lambda: is_clear(stamp) if is_surveyed else records()["exposed"] == 0, "it never gets clear")
    require(is_clear(stamp) == is_surveyed, "`get` goes by a distance that no survey bears out")
    require(records()["exposed"] == 0, "status still shows it as exposed")
    mine.stop(*FALL)
    require(any(survives(stamp, number) for number in mine.running), "a stamp that was called clear is lost")
