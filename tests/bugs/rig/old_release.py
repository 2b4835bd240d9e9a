"""Lets the rig run a mine on the programs of an earlier release, which are built from this checkout's history."""

import subprocess
import sys
from pathlib import Path

import mine as programs
from rig import BUILD, SOURCE, daemons
from segments import is_log, read_rows, write_rows

COMMITS = {"0.3": "6d3272b", "0.4": "42c1d7e", "0.5": "45e6edaa", "0.6": "241ade16", "0.7": "d00d2e9d"}
SKIPPED = 77


def released(version: str) -> Path:
    """Its build, which founds any mine from now on. The case is skipped if the history does not reach it."""
    folder = BUILD / f"released-{version}"
    built = subprocess.run([SOURCE / "tests/client/build-released", folder, COMMITS[version]], check=False)
    if built.returncode == SKIPPED:
        sys.exit(SKIPPED)
    built.check_returncode()
    daemons.FOUNDER = folder / "build"
    return folder / "build"


def store_as_0_5_did(archive: Path) -> None:
    for file in filter(is_log, archive.glob("segments/0*.open")):
        write_rows(file, read_rows(file))
    (archive / "format").write_text("meshtime archive 2\n")


def use(build: Path) -> None:
    programs.BUILD = daemons.BUILD = build
