"""A small simulated accident, its disks and its archive, for tests of the auditor's commands."""

import contextlib
import csv
import hashlib
import itertools
import os
import re
import shutil
import sqlite3
import struct
import subprocess
from collections.abc import Callable
from pathlib import Path

from mine import BUILD, FolderTest, run, text
from segments import items_in

HERE = Path(__file__).resolve().parent
BLAST = ("--from", "2027-01-15T08:02:20Z", "--to", "08:02:26Z")
STEPS = "fsync,fdatasync,rename,renameat,renameat2,unlink,unlinkat"
MISHAPS = (("signal=KILL", STEPS), ("error=ENOSPC", STEPS), ("error=ENOSPC", "pwrite64"))
SUMMARY = struct.Struct(">32sqqBx")
PAGE_DATA = re.compile(r'(?<=<script id="data" type="application/json">)[^<]*')


def rows_of(table: Path) -> list[dict[str, str]]:
    with table.open(newline="") as file:
        return list(csv.DictReader(file))


def write_rows(table: Path, rows: list[dict[str, str]]) -> None:
    with table.open("w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(rows)


def change_store(store: Path, statement: str, *values: object) -> None:
    with contextlib.closing(sqlite3.connect(store)) as database, database:
        assert database.execute(statement, values).rowcount > 0, f"{statement} changed nothing"


def checksum(key: bytes, value: bytes) -> int:
    return int.from_bytes(hashlib.sha256(bytes([len(key)]) + key + value).digest()[:4], "big", signed=True)


def place_key(stamp: str) -> bytes:
    """The key of the entry that holds a stamp."""
    device, boot, seq, _ = stamp.split("-")
    return b"E" + int(device).to_bytes(4, "big") + bytes.fromhex(boot) + b"\0" + int(seq).to_bytes(5, "big") + b"\0"


def stamps_in(folder: Path) -> set[bytes]:
    """The keys of the entries of stamps in the sound stores under a folder, read with none of the product's code."""
    keys = {item.key for item in items_in(folder)}
    for store in folder.rglob("store.db"):
        with contextlib.closing(sqlite3.connect(f"file:{store}?immutable=1", uri=True)) as rows:
            if store.stat().st_size > 4096:
                keys |= {key for key, in rows.execute("SELECT key FROM item")}
    return {key for key in keys if key[:1] == b"E" and len(key) == 20 and key[13] == key[19] == 0}


def _summary(statements: list[list[str]]) -> tuple[bytes, int, int, int]:
    if len(statements) == 1:
        audience, earliest, latest, *_ = statements[0]
        digest = hashlib.sha256(b"F" + "\t".join(statements[0]).encode()).digest()
        return digest, int(earliest), int(latest), {"device": 2, "mine": 4}[audience.split()[0]]
    half = 1 << (len(statements) - 1).bit_length() - 1
    left, right = _summary(statements[:half]), _summary(statements[half:])
    digest = hashlib.sha256(b"N" + SUMMARY.pack(*left) + SUMMARY.pack(*right)).digest()
    return digest, min(left[1], right[1]), max(left[2], right[2]), left[3] | right[3]


def doctor_seal(manifest: Path, edit: Callable[[list[list[str]]], list[list[str]]]) -> str:
    """Changes the fields of a seal's statements, as its maker could have. Returns the new root."""
    lines = [line.split("\t") for line in manifest.with_name("account").read_text().splitlines()]
    statements = sorted(edit([each for each in lines if each[0] != "source"]), key=lambda each: int(each[4]))
    head = [line.split("\t") for line in manifest.read_text().splitlines() if not line.startswith("account")]
    for device, its in itertools.groupby(statements, lambda each: each[4]):
        head.append(["account", device, SUMMARY.pack(*_summary(list(its))).hex()])
    head.sort(key=lambda each: int(each[1]) if each[0] in ("device", "account") else -1)
    for name, rows in (("manifest", head), ("account", [each for each in lines if each[0] == "source"] + statements)):
        manifest.with_name(name).write_text("".join("\t".join(each) + "\n" for each in rows))
    return manifest.parent.rename(manifest.parent.with_name(hashlib.sha256(manifest.read_bytes()).hexdigest())).name


def check_bundle(folder: Path, *words: str) -> tuple[int, str]:
    """With nothing but the folder and Debian's Python."""
    done = subprocess.run(["/usr/bin/python3", "-B", "-m", "verifier.bundle", ".", *words], cwd=folder,
                          env={"LC_ALL": "C", "MESHTIME_LEAP_LIST": os.environ["MESHTIME_LEAP_LIST"]},
                          capture_output=True, text=True, check=False)
    return done.returncode, (done.stdout + done.stderr).splitlines()[-1]


class Case(FolderTest):
    archive: Path
    disks: Path
    roster: Path
    truth: dict[str, dict[str, str]]

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        mine = cls.folder / "mine"
        done = run(BUILD / "bin/meshtime-lab", "sim", HERE / "drive.toml", "--keep-disks", "--threads", 2,
                   "--out", mine)
        assert done.returncode == 0, done.stdout + done.stderr
        cls.archive, cls.disks, cls.roster = cls.folder / "archive", mine / "devices", mine / "roster"
        cls.truth = {row["id"]: row for row in rows_of(mine / "stamps.csv") if row["issued_ns"]}
        text("collect", cls.archive, cls.disks, "--roster", cls.roster)

    def place(self, name: str) -> Path:
        """A path that is this test's own."""
        return self.folder / f"{self._testMethodName}-{name}"

    def add_a_dead_heat(self) -> None:
        """Replaces this test's archive by one in which two devices also stamp at one instant, just after the blast."""
        scenario, mine, self.archive = map(self.place, ("toml", "mine", "archive"))
        heat = '{at_s = 180.5, do = "burst", devices = [4, 16], stamps_each = 1, within_s = 0},'
        scenario.write_text((HERE / "drive.toml").read_text().replace("event = [", f"event = [{heat}")
                            .replace("drive.csv", str(HERE / "drive.csv")))
        run(BUILD / "bin/meshtime-lab", "sim", scenario, "--keep-disks", "--threads", 2, "--out", mine)
        text("collect", self.archive, mine / "devices", "--roster", mine / "roster")

    def copy(self, folder: Path, name: str = "copy") -> Path:
        return Path(shutil.copytree(folder, self.place(name)))

    def blast_stamp(self, faulty: bool) -> str:
        return next(name for name, row in self.truth.items() if row["burst"] == "1" and int(row["faulty"]) == faulty)

    def timeline(self, *words: object, code: int = 0) -> list[dict[str, str]]:
        text("timeline", *words, "--csv", self.place("csv"), code=code)
        return rows_of(self.place("csv"))


def cut_short(call: int, *words: object, how: str = "signal=KILL", settings: tuple[str, ...] = (),
              calls: str = STEPS) -> int:
    """Makes a command fail at that sync, rename or removal, counting each kind by itself. Gives its exit code."""
    return run("env", *settings, "strace", "-fo", "/dev/null", "-e", f"trace={calls}",
               "-e", f"inject={calls}:{how}:when={call}", BUILD / "bin/meshtime", *words).returncode
