"""A counter falls 10 s behind, as `guest.c` models it. Its device stamps, and is flagged. The record is handed over
without its receipts.

Right: what the archive puts in doubt does not exit 0 from `verify`, or from the second verifier given that whole
archive. With CONTROL=1 only `verify --archive` is asked.
"""

import time
from pathlib import Path

from rig import SOURCE, Bridge, require, run
from rig.hosts import CONTROL, Guests, command, misses_by, say

SIZE, SENSOR = 7, 6


def case(folder: Path) -> None:
    mine = Guests(folder, SIZE, reach=6, anchors=range(3))
    archive, record = folder / "archive", folder / "all clear.record"
    mine.survey()
    with Bridge(mine.devices[0]), Bridge(mine.devices[1]), Bridge(mine.devices[2]):
        mine.await_anchor()
        time.sleep(30)
        mine.cut([SENSOR], range(SENSOR))  # So that it stamps before it hears anybody.
        with mine.frozen([SENSOR]):
            time.sleep(10)
        stamp = mine.timed_stamp(SENSOR, "all clear")
        mine.heal()
        assert misses_by(stamp) > 5, stamp
        time.sleep(60)
        mine.stop()
    command("collect", archive, *mine.devices, "--roster", mine.roster)
    record.unlink()
    command("export", archive, stamp["id"], "--out", record)
    asked = {"verify --archive": command("verify", record, "--archive", archive)}
    if not CONTROL:
        asked["verify, with receipts"] = command("verify", record, "--roster", mine.roster)
        Path(f"{record}.receipts").unlink()
        asked["verify, without"] = command("verify", record, "--roster", mine.roster)
        asked["second verifier, on the archive"] = run("env", "-C", SOURCE, "/usr/bin/python3", "-m", "verifier",
                                                       archive, "--roster", mine.roster)
    for name, done in asked.items():
        say(name, done.returncode, done.stdout[:1500], done.stderr)
    passed = [name for name, done in asked.items() if done.returncode == 0]
    require(not passed, f"a flagged device's stamp, {misses_by(stamp):.1f} s out, exits 0 from {passed}")
