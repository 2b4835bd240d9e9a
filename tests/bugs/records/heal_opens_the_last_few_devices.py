"""A cut leaves exactly 20 devices together, with no gateway. After the heal, their stamps get beyond a fall."""

import time
from collections.abc import Iterator
from pathlib import Path

import meshtime
from rig import Mine, eventually, text

DEVICES, REACH, BEYOND_CUT = 24, 4, range(4)


def case(folder: Path) -> None:
    mine = Mine(folder, DEVICES, REACH)
    for first in range(DEVICES - REACH):
        text("roster", "survey", "--mine", mine.authority, *(f"--together=post-{first + n}" for n in range(REACH + 1)))
    mine.install(*range(DEVICES))
    mine.settle()

    def holds(number: int, stamp: meshtime.Stamp) -> bool:
        try:
            return mine.client(number).get(stamp.id).record == stamp.record
        except meshtime.Refused:
            return False

    def tremors(count: int) -> Iterator[meshtime.Stamp]:
        for _ in range(count):
            yield from (mine.stamp(issuer, "tremor")[0] for issuer in inside)
            time.sleep(8)

    inside = range(len(BEYOND_CUT), DEVICES)
    list(tremors(1))
    mine.cut(BEYOND_CUT, inside)
    stamps = list(tremors(5))
    mine.heal()
    eventually(70, lambda: all(any(holds(number, stamp) for number in BEYOND_CUT) for stamp in stamps),
               "a fall would still take stamps from before the heal")
