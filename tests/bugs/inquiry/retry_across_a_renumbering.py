"""A merge restarts a device under another number and with an empty store, and its client retries. One row results."""

from pathlib import Path

from _one_number import NAMES, merged
from rig import BUILD, require, rows, run, text, until


def case(folder: Path) -> None:
    mine, archive, ids = merged(folder)
    mine.wipe(5)
    for device in mine.devices:
        text("roster", "install", mine.roster, "--device", device)
    mine.heal()
    mine.start(*range(6))
    until(lambda: all(mine.client(each).now().interval for each in NAMES), "a time in the new era")
    retries = {name: mine.stamp(each, "started", keyed=True)[0].id for each, name in NAMES.items()}
    assert retries["fan"] != ids["fan"][0]
    mine.stop()
    run(BUILD / "bin/meshtime", "collect", archive, *mine.devices, "--roster", mine.roster)
    for name in NAMES.values():
        run(BUILD / "bin/meshtime", "bundle", archive, "--devices", name, "--out", folder / name)
        listed = [row["id"] for row in rows(folder / name / "timeline.csv")]
        require(listed == ids[name], f"{name} made {ids[name]}, and its bundle lists {listed}")
        checked = run("env", "-C", folder / name, "/usr/bin/python3", "-B", "-m", "verifier.bundle", ".")
        require("Timeline: 4 events" in checked.stdout, f"the second verifier disagrees: {checked.stdout}")
