"""A counter steps by less than its links are wide, at even gaps, from landmark to landmark. No note is false.

The archive is of a simulated tunnel, in which one device's links were 400 us slow and it stepped -150 us every 5 s.
"""

import shutil
from pathlib import Path

from _tunnel import false_times
from rig import BUILD, require, rows, run, text


def case(folder: Path) -> None:
    shutil.unpack_archive(Path(__file__).with_name("_even-steps.tar.xz"), folder)
    archive, stamps = folder / "archive", rows(folder / "stamps.csv")
    assert not false_times(archive, stamps)
    text("reconcile", archive)
    false = false_times(archive, stamps)
    require(not false, f"{len(false)} proven times are false")
    require(sum(row["reconciled"] == "1" for row in rows(archive.with_suffix(".csv"))) >= 15, "the notes are withheld")
    run(BUILD / "bin/meshtime", "bundle", archive, "--out", folder / "bundle")
    done = run("env", "-C", folder / "bundle", "/usr/bin/python3", "-B", "-m", "verifier.bundle", ".")
    require("\nVERIFIED" in done.stdout, f"the second verifier disagrees: {done.stdout}")
