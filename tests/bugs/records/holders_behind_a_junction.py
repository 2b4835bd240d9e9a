"""A device at a junction loses its disk while two branches have no power. Each is one event."""

import time
from pathlib import Path

import meshtime
from _tries import require_one_event_each, try_again
from rig import Mine

# Device 0 is at the junction, and each branch has three devices. A radio reaches two places.
PLACES = {0: (0, 0), **{3 * branch + step: (branch, step) for branch in range(3) for step in (1, 2, 3)}}


def apart(one: int, other: int) -> int:
    (branch, step), (other_branch, other_step) = PLACES[one], PLACES[other]
    return abs(step - other_step) if branch == other_branch else step + other_step


def holds(mine: Mine, number: int, stamp: meshtime.Stamp) -> bool:
    try:
        return mine.client(number).get(stamp.id).record == stamp.record
    except meshtime.Refused:
        return False


def case(folder: Path) -> None:
    mine = Mine(folder, len(PLACES))
    for number, settings in enumerate(mine.settings):
        peers = [other for other in PLACES if 0 < apart(number, other) <= 2]
        settings["radio"]["peers"] = [f"{mine.address(other)}:7623" for other in peers]
    mine.start()
    time.sleep(25)
    dark = [number for number in PLACES if number and PLACES[number][0] < 2]
    lit = [number for number in PLACES if PLACES[number][0] == 2]
    mine.cut(lit, [0, *dark])  # Otherwise they are asked too, if a holder is slow.
    first, = mine.stamp(0, "roof fall", keyed=True)
    assert first.copies == 3 and not any(holds(mine, number, first) for number in lit)
    mine.stop(0, *dark)
    mine.heal()
    mine.wipe(0)
    mine.start(0)
    try_again(mine, ["roof fall"])
    require_one_event_each(mine, {"roof fall": first.id})
