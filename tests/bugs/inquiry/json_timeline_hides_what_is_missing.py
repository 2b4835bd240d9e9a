"""A mine with two gateways is cut in two, and each side stamps. Only one gateway's archive is collected. A program then
asks for the span, by `timeline --json` and by Python's `timeline`.

Right: they say, as the plain command does, that a gateway was not read, that logs have open tails, and that a stamp
with no time may belong in the span.
CONTROL=1 asks without --json.
"""

import warnings
from pathlib import Path

import meshtime
from rig import Mine, archived, require, text, until
from rig.inquiry import CONTROL, meshtime_run


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 8, gateways=[0, 7]), folder / "archive"
    mine.start()
    assert not mine.stamp(1, "before the mine has a time")[0].answer.interval
    mine.settle()
    mine.cut(range(4), range(4, 8))
    mine.stamp(2, "all clear")
    until(lambda: len(archived(mine.archives[0])) == 2, "the near side's stamps")
    mine.stop(0)
    mine.stamp(6, "gas alarm")
    until(lambda: "gas alarm" in archived(mine.archives[7]), "the far side's stamp")
    mine.stop()
    text("collect", archive, mine.archives[0])
    done = meshtime_run("timeline", archive, "--from", "2020-01-01", *([] if CONTROL else ["--json"]))
    with warnings.catch_warnings(record=True) as told:
        labels = [row["label"] for row in meshtime.timeline(archive, "2020-01-01")]
    said = done.stdout + done.stderr
    require(done.returncode or ("gateway" in said and "no time" in said and "not known to be complete" in said),
            f"timeline --json gives {len(done.stdout.splitlines())} row of 3 events, exits {done.returncode}, and says "
            f"{done.stderr!r}; Python gives {labels} with {len(told)} warnings")
