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
    first, = mine.stamp(0, "roof fall", keyed=True)
    holders = [number for number in PLACES if 0 < apart(0, number) <= 2 and holds(mine, number, first)]
    branches = {PLACES[number][0] for number in holders}
    assert first.copies == 3 and len(branches) == 2, holders
    dark = [number for number in PLACES if number and PLACES[number][0] in branches]
    mine.stop(0, *dark)
    mine.wipe(0)
    mine.start(0)
    try_again(mine, ["roof fall"])
    require_one_event_each(mine, {"roof fall": first.id})
