"""Makes sample records from mine.toml, in v3/. Once they are released, keep them and take a new folder."""

import csv
import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
BIN = Path(os.environ.get("MESHTIME_BUILD", HERE.parents[1] / "build")) / "bin"
NEWEST = HERE / "v3"
FIRST_VEHICLE = 161

Row = dict[str, str]


def meshtime(*words: object) -> Any:
    return json.loads(subprocess.check_output([str(word) for word in (BIN / "meshtime", "--json", *words)]))


def kinds(archive: Path) -> dict[str, Callable[[Row], bool]]:
    def account(row: Row) -> Any:
        return meshtime("explain", row["id"], "--archive", archive)

    def in_datum(row: Row) -> bool:
        told = account(row)
        return any(told["device"] in certificate["datum"] for certificate in told["certificates"])

    return {
        "anchored": lambda row: row["anchored"] == "1" and 50 < int(row["device"]) < FIRST_VEHICLE,
        "synchronized": lambda row: row["status"] == "synchronized" and row["anchored"] == "0",
        "holdover": lambda row: row["status"] == "holdover" and bool(row["group"]),
        "group-only": lambda row: row["status"] == "unsynchronized" and bool(row["group"]),
        "two-groups": lambda row: row["status"] == "synchronized" and row["anchored"] == "0"
        and len(account(row)["certificates"]) == 2,
        "unsynchronized": lambda row: row["status"] == "unsynchronized" and not row["true_latest_ns"],
        "vehicle": lambda row: row["anchored"] == "1" and int(row["device"]) >= FIRST_VEHICLE,
        "own-feed": lambda row: row["anchored"] == "1" and row["device"] == "0",
        "datum-member": lambda row: row["status"] == "synchronized" and in_datum(row),
        "batch": lambda row: row["burst"] == "1" and row["id"].endswith("-2"),
        "alarm": lambda row: row["urgent"] == "1",
    }


def remake(run: Path, archive: Path) -> None:
    meshtime("collect", archive, run / "devices", "--roster", run / "roster")
    with (run / "stamps.csv").open() as table:
        rows = [row for row in csv.DictReader(table) if row["issued_ns"]]
    shutil.rmtree(NEWEST, ignore_errors=True)
    NEWEST.mkdir()
    shutil.copyfile(run / "roster", NEWEST / "roster")
    expected = {}
    for kind, fits in kinds(archive).items():
        record = NEWEST / f"{kind}.record"
        meshtime("export", archive, next(row for row in rows if fits(row))["id"], "--out", record)
        expected[kind] = meshtime("verify", record, "--roster", NEWEST / "roster")
    (NEWEST / "expected.json").write_text(json.dumps(expected, indent=1) + "\n")


def main() -> None:
    """Takes the output folder of an earlier simulation, or else runs one."""
    with tempfile.TemporaryDirectory() as scratch:
        run = Path(sys.argv[1] if len(sys.argv) > 1 else scratch)
        if len(sys.argv) == 1:
            subprocess.check_call([str(BIN / "meshtime-lab"), "sim", str(HERE / "mine.toml"), "--keep-disks",
                                   "--out", scratch])
        remake(run, Path(scratch) / "archive")


if __name__ == "__main__":
    main()
