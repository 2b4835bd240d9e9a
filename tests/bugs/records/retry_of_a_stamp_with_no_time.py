"""A key is stamped with no time, and tried again on an empty disk. The retry's time orders nothing."""

from pathlib import Path

from rig import BUILD, Mine, require, run, text


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 6, reach=5), folder / "archive"
    mine.cut([0], range(1, 6))
    mine.start(0)
    mine.stamp(0, "alarm", keyed=True)
    mine.stop(0)
    text("collect", archive, mine.devices[0], "--roster", mine.roster)
    mine.wipe(0)
    mine.heal()
    mine.settle()
    (between,), (retry,) = mine.stamp(1, "between"), mine.stamp(0, "alarm", keyed=True)
    mine.stop()
    run(BUILD / "bin/meshtime", "collect", archive, *mine.devices)
    order = run(BUILD / "bin/meshtime", "compare", retry.id, between.id, "--archive", archive).stdout
    require("cannot tell" in order, f"a retry dates its event: {order}")
    run(BUILD / "bin/meshtime", "bundle", archive, "--out", folder / "bundle")
    checked = run("env", "-C", folder / "bundle", "/usr/bin/python3", "-B", "-m", "verifier.bundle", ".").stdout
    require("Timeline: 2 events, 1 of them in doubt" in checked, f"the second verifier disagrees: {checked}")
