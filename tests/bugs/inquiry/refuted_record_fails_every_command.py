"""Every command that judges a refuted stamp exits as `verify --archive` does. One that is only late claims no time."""

import shutil
import time
from pathlib import Path

import meshtime
from rig import BUILD, Mine, require, run
from rig.inquiry import collected

LONG_AFTER_S = 163


def case(folder: Path) -> None:
    mine = Mine(folder, 12, reach=3, voters=range(4, 8))
    shutil.copy(mine.devices[0] / "key", mine.devices[11] / "key")
    mine.settle()
    client = mine.client(5)
    first = client.capture()
    mine.stamp(5, "shift begins")  # It shows that the counter is watched from here on.
    captured = client.capture()
    for pause_s in (LONG_AFTER_S, 0):
        mine.stamp(0, "gas alarm")
        (cloned,) = mine.stamp(11, "all clear")
        time.sleep(pause_s)
    (sound,) = mine.stamp(5, "shot")
    late = [client.stamp(meshtime.Event.of(b"gas normal", at)) for at in (captured, first)]
    archive = collected(mine)
    codes = [run(BUILD / "bin/meshtime", *words, "--archive", archive).returncode
             for words in (["verify", cloned.id], ["explain", cloned.id], ["compare", cloned.id, sound.id])]
    require(set(codes) == {1}, f"verify, explain and compare exit with {codes}")
    for stamp in late:
        done = run(BUILD / "bin/meshtime", "verify", stamp.id, "--archive", archive)
        require(not stamp.answer.interval and "over 20 s late" in done.stdout, f"it has no caution: {done.stdout}")
        require(done.returncode == 0, f"a sound device is convicted: {done.stdout}")
