"""A device is moved while it is off, and stamps out of reach. That is not put at the old place without a caution."""

from pathlib import Path

from rig import Mine, require, rows, run, text


def case(folder: Path) -> None:
    mine, archive, bundle = Mine(folder, 3), folder / "archive", folder / "bundle"
    text("roster", "place", "--mine", mine.authority, "post-2", "workshop")
    mine.install(*range(3))
    text("roster", "place", "--mine", mine.authority, "post-2", "level 9")
    mine.start(2)
    mine.stamp(2, "gas alarm")
    mine.stop(2)
    text("collect", archive, mine.devices[2], "--roster", mine.roster)
    text("bundle", archive, "--out", bundle)
    (row,) = rows(bundle / "timeline.csv")
    require("either place" in row["caution"], f"it is shown at {row['place']!r}, with only {row['caution']!r}")
    checked = run("env", "-C", bundle, "/usr/bin/python3", "-B", "-m", "verifier.bundle", ".")
    require(checked.returncode == 0, f"the second verifier disagrees: {checked.stdout}{checked.stderr}")
