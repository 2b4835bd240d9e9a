"""Version 0.4 revoked a device by dates, sealed the archive and cut bundles. All still open, and none trusts a date."""

import shutil
from pathlib import Path

from rig import BUILD, SOURCE, require, rows, run


def checked(bundle: Path, *words: str) -> str:
    return run("env", "-C", SOURCE, "/usr/bin/python3", "-B", "-m", "verifier.bundle", bundle, *words).stdout


def case(folder: Path) -> None:
    shutil.unpack_archive(Path(__file__).with_name("_revoked-by-0.4.tar.xz"), folder)
    (seal,) = (folder / "archive/seals").iterdir()
    run(BUILD / "bin/meshtime", "bundle", folder / "archive", "--out", folder / "new")
    old, new = rows(folder / "all/timeline.csv"), rows(folder / "new/timeline.csv")
    require({row["id"] for row in old} < {row["id"] for row in new}, "the records that it voided have no rows")
    require(all((row["in_doubt"] == "1") == (row["name"] == "lab-9") for row in new), "a date decides a verdict")
    for bundle, verdict in (("new", "VERIFIED\n"), ("all", "VERIFIED, WITH FAULTS"), ("part", "2 rows are in doubt")):
        said = checked(folder / bundle, "--root", seal.name)
        require(verdict in said and "NOT VERIFIED" not in said, f"{bundle}: {said}")
