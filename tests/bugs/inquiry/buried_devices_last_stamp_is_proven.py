"""A counter falls 5 ms behind, its device stamps, and a fall takes that device with its disk.

Right: the timeline, an excerpt and a bundle give its last stamps a caution, and a sound device's none.
"""

from pathlib import Path

from _tunnel import collected
from rig import SOURCE, require, rows, run
from rig.inquiry import meshtime_run


def case(folder: Path) -> None:
    archive, _ = collected(folder, 200, """
        {at_s = 88, do = "burst", devices = [1], stamps_each = 2, within_s = 0.01},
        {at_s = 90, do = "clock_fault", devices = [5], step_us = -5000, for_s = 1},
        {at_s = 90.01, do = "burst", devices = [5], stamps_each = 2, within_s = 0.01},
        {at_s = 90.07, do = "kill", devices = [5]}""")
    assert not (folder / "mine/devices/5").exists()
    meshtime_run("seal", archive)
    meshtime_run("bundle", archive, "--out", folder / "bundle")
    meshtime_run("timeline", archive, "--csv", folder / "all.csv")
    for table in (folder / "all.csv", folder / "bundle/timeline.csv"):
        buried, sound = ([row["caution"] for row in rows(table) if row["name"] == name] for name in ("lab-5", "lab-1"))
        assert buried and sound
        require(all(buried), f"{table.name} gives a buried device's last stamp no caution")
        require(not any(sound), f"{table.name} cautions a sound stamp: {sound}")
    checked = run("env", f"PYTHONPATH={SOURCE}", "/usr/bin/python3", "-Bm", "verifier.bundle", folder / "bundle")
    require("Timeline:" in checked.stdout, f"the second verifier refuses it: {checked.stdout}{checked.stderr}")
