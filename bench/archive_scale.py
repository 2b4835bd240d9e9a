#!/usr/bin/env python3
"""archive_scale.py FOLDER ROUNDS...: times the commands on archives that repeat archive-seed.toml so many times.

Build `bench_grow` and `bench_intake` first. Each line gives the wall and CPU seconds, and the peak memory.
"""

import csv
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
BUILD = Path(os.environ.get("MESHTIME_BUILD", HERE.parent / "build"))
SCENARIO, MESHTIME = HERE / "archive-seed.toml", BUILD / "bin/meshtime"
SPAN = ("--from", "2027-01-15T08:03:00Z", "--to", "08:03:10Z")


def timed(folder: Path, name: str, *words: object, cache: str = "cache") -> None:
    """With no `cache`, the command keeps no catalogue."""
    settings = {"XDG_CACHE_HOME": str(folder / cache), "MESHTIME_LARGE_ARCHIVE": "0"} if cache else {}
    began = time.monotonic()
    with (folder / f"{name}.out").open("w") as out:
        _, status, used = os.wait4(subprocess.Popen(list(map(str, words)), stdout=out, stderr=out, env=settings).pid, 0)
    print(f"{folder.name:6} {name:16} {time.monotonic() - began:8.2f} s {used.ru_utime + used.ru_stime:8.2f} CPU s"
          f" {used.ru_maxrss // 1000:5} MB  exit {os.waitstatus_to_exitcode(status)}", flush=True)


def size_of(folder: Path) -> int:
    return sum(file.stat().st_size for file in folder.rglob("*"))


def ask_questions(folder: Path) -> None:
    archive, table = folder / "all", folder / "rows.csv"
    timed(folder, "timeline", MESHTIME, "timeline", archive, *SPAN, "--csv", table)
    with table.open() as rows:
        stamp = next(csv.DictReader(rows))["id"]
    timed(folder, "record", MESHTIME, "export", archive, stamp, "--out", folder / "record")
    timed(folder, "trace", MESHTIME, "trace", stamp, "--archive", archive)
    timed(folder, "find", MESHTIME, "find", archive, SCENARIO)
    shutil.rmtree(folder / "bundle", ignore_errors=True)
    timed(folder, "bundle", MESHTIME, "bundle", archive, *SPAN, "--out", folder / "bundle")


def measure(folder: Path, seed: Path, rounds: str) -> None:
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir()
    source, later, archive = (folder / name for name in ("source", "later", "all"))
    timed(folder, "grow", BUILD / "bench/bench_grow", SCENARIO, seed, rounds, source, later)
    (source / "sources").write_text("2027-01-15T09:00:00Z\tgateway\t\tdevice 0\t\n")
    timed(folder, "collect", MESHTIME, "collect", archive, source)
    timed(folder, "first seal", MESHTIME, "seal", archive)
    timed(folder, "first audit", MESHTIME, "audit", archive)
    timed(folder, "intake", BUILD / "bench/bench_intake", later, source)
    print((folder / "intake.out").read_text(), end="")
    timed(folder, "collect again", MESHTIME, "collect", archive, source)
    timed(folder, "audit again", MESHTIME, "audit", archive)
    timed(folder, "seal again", MESHTIME, "seal", archive)
    ask_questions(folder)
    print("bytes:", {each.name: size_of(each) for each in (archive / "segments", archive / "seals", folder / "cache")})


def main(folder: Path, *sizes: str) -> None:
    folder.mkdir(exist_ok=True)
    if not (folder / "seed").exists():
        mine = folder / "mine"
        timed(folder, "sim", BUILD / "bin/meshtime-lab", "sim", SCENARIO, "--keep-disks", "--out", mine)
        timed(folder, "seed", MESHTIME, "collect", folder / "seed", mine / "devices", "--roster", mine / "roster",
              cache="")
    for rounds in sizes:
        measure(folder / f"x{rounds}", folder / "seed", rounds)


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve(), *sys.argv[2:])
