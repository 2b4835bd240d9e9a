"""A counter stepped by less than its links were wide, and version 0.3 wrote notes. None of them gives a false time.

That goes for its archive, excerpt and bundle, for what is cut from those, and for a note by itself.
"""

import shutil
from pathlib import Path

from _tunnel import false_times
from rig import SOURCE, ask, require, rows, run, text


def case(folder: Path) -> None:
    shutil.unpack_archive(Path(__file__).with_name("_small-step-of-0.3.tar.xz"), folder)
    stamps, archive = rows(folder / "stamps.csv"), folder / "old"
    text("bundle", archive, "--out", folder / "bundle")
    for each in (folder / "excerpt", archive, folder / "bundle/excerpt"):
        false = false_times(each, stamps)
        require(not false, f"{len(false)} proven times are false, with no caution")
        require(any(row["reconciled"] == "1" for row in rows(each.with_suffix(".csv"))), f"{each} has lost its notes")
    require(rows(folder / "old.csv") == rows(folder / "bundle/timeline.csv"), "the bundle says less than its archive")
    (folder / "bundle/excerpt.csv").unlink()
    for bundle, verdict in (("bundle", "VERIFIED"), ("old-bundle", "VERIFIED, WITH A CAUTION")):
        done = run("env", "-C", SOURCE, "/usr/bin/python3", "-B", "-m", "verifier.bundle", folder / bundle)
        require(done.returncode == 0 and done.stdout.splitlines()[-1].split(":")[0] == verdict,
                f"of {bundle}: {done.stdout}")

    row = next(row for row in rows(folder / "old.csv") if row["reconciled"] == "1" and row["true_earliest_ns"])
    record, *exported = ask("export", archive, row["id"], "--out", folder / "record")["files"]

    def earliest(*notes: object) -> int:
        said = ask("compare", record, record, "--roster", archive / "roster", *(f"--note={each}" for each in notes))
        return int(said["first"]["true_earliest_ns"])

    require(earliest(*archive.glob("notes/*/*.note")) == earliest(), "a note that allows for no step proves a time")
    require(earliest(*exported) == int(row["true_earliest_ns"]), "an exported note says other than its archive")
