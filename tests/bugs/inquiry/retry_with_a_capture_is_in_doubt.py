"""An event is stamped with a saved capture and a retry key. The device then restarts on an empty disk while it is cut
off, and the client repeats its request, as docs/retries.md says. Both tries have the capture's time.

Right: one sound row with that time ("A try with the capture of an earlier start ... counts as a try of that start"),
and a bundle that the second verifier passes.
CONTROL=1 has the second start stamp something else too.
"""

import time
from pathlib import Path

import meshtime
from rig import Mine, require
from rig.inquiry import CONTROL, collected, meshtime_run, second_verifier, timeline


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5)
    mine.settle()
    time.sleep(10)
    other = mine.stamp(1, "all clear")[0]
    event = meshtime.Event.of(b"shot", at=mine.client(5).capture(), retry_key="shot 17", label="shot")
    first = mine.client(5).stamp(event)
    time.sleep(3)
    mine.stop(5)
    mine.wipe(5)
    mine.cut([5], range(5))
    mine.start(5)
    second = mine.client(5).stamp(event, timeout_s=60)
    assert second.id != first.id and first.answer.interval and second.answer.interval, (first.answer, second.answer)
    print("tries:", first.id, first.answer.interval, second.id, second.answer.interval)
    mine.heal()
    mine.settle()
    if CONTROL:
        mine.stamp(5, "something else")
    time.sleep(25)
    archive = collected(mine)
    row, = (each for each in timeline(archive)[0] if each["label"] == "shot")
    compared = meshtime_run("compare", other.id, first.id, "--archive", archive)
    made = meshtime_run("bundle", archive, "--from", "2020-01-01", "--out", folder / "bundle")
    audited, verdict = meshtime_run("audit", folder / "bundle"), second_verifier(folder / "bundle")
    print(compared.stdout, made.stdout, f"audit of the bundle exits {audited.returncode}", verdict, sep="\n")
    require(row["in_doubt"] == "0" and compared.returncode == 0 and verdict == "VERIFIED",
            f"in_doubt is {row['in_doubt']} ({row['caution']}), compare exits {compared.returncode}, and the second "
            f"verifier says: {verdict}")
