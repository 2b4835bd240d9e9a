"""Saves the folders that daemons of 0.3 leave, with the records that they gave, as $SAMPLE. Run it as a case."""

import os
import signal
from pathlib import Path

from rig import Mine, archived, ask, must, text, until
from rig.old_release import released, use

from make_sample import tidy


def case(folder: Path) -> None:
    use(released("0.3"))
    (old := folder / "daemons").mkdir()
    (records := old / "records").mkdir()
    mine = Mine(old, 5, reach=4, gateways=[0])
    mine.start()

    def stamp(number: int, name: str) -> None:
        label = f"{name} on {number}"
        (event := folder / "event").write_text(label)
        text("--device", mine.devices[number], "wait", "--within-us", 20_000, "--timeout-s", 200)
        ask("--device", mine.devices[number], "stamp", event, "--label", label, "--out", records / f"{label}.record")

    for count in range(20):
        stamp(count % 5, f"archived {count}")
    until(lambda: len(archived(mine.archives[0])) == 20, "a full archive")
    mine.stop(0, how=signal.SIGTERM)
    for count in range(8):
        stamp(1 + count % 4, f"unsent {count}")
    mine.stop(1, 2)
    mine.stop(how=signal.SIGTERM)
    tidy(old)
    must("tar", "-cJf", os.environ["SAMPLE"], "-C", folder, "daemons")
