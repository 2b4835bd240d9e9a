"""A gateway stalls in a commit to its archive for a second, as on a slow disk. Its outlet is held up as the stall ends.

Nothing is damaged, and the gateway's archive has every event. So the mirror must get them all, or say that it lacks
some. With CONTROL=1 the gateway stalls between two commits.
"""

from pathlib import Path

from rig import Mine, require, run, until, within
from rig.stalls import grow, stall
from rig.surface import COMMAND, Sensors, events, follow, ids_in, mirror_once


def case(folder: Path) -> None:
    archive, scratch = folder / "all", folder / "scratch"
    scratch.mkdir()
    mine = Mine(folder, 5, reach=4, gateways=[0])
    mine.settings[0]["gateway"]["listen"] = "127.0.2.1"
    gateway = mine.launch(0, "env", f"TMPDIR={scratch}").pid
    mine.start()
    mine.settle()
    outlet = int(Path(f"/proc/{gateway}/task/{gateway}/children").read_text())
    mirror = follow(mine, archive)
    until(lambda: (archive / "taken").exists(), "the mirror")
    grow(mine, archive)
    sensors = [Sensors(mine, [each], gap_s=2.5 + 0.6 * each) for each in (1, 2, 3, 4)]
    sensors.append(Sensors(mine, [0], batch=400, gap_s=7))
    for stalls in range(1, 21):
        stall(gateway, outlet, mine.archives[0], scratch)
        if "retired or lost" in archive.with_suffix(".out").read_text():
            break
    issued = {stamp for each in sensors for stamp in each.stop()}
    until(lambda: issued <= ids_in(mine.archives[0]), "the gateway's archive")
    within(30, lambda: issued <= ids_in(archive))
    mirror.terminate()
    mirror.wait()

    code, said = mirror_once(mine, archive)
    streamed, lines, warning = events(archive)
    missing = issued - {each["id"] for each in lines}
    require(not missing,
            f"after {stalls} stalls, the mirror never gets {len(missing)} of {len(issued)} stamps that the "
            f"gateway has. Run again, it exits {code} with the remarks {said['remarks']}. `events` exits {streamed} "
            "and says "
            f"'{warning}'. `audit` exits {run(COMMAND, 'audit', archive).returncode}")
