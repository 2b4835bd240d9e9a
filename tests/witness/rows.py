"""The record: what clients sent and got back, as one JSON array a line. Every instant is true time in nanoseconds."""
import gzip
import json
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple, Optional, Union

VERSION = 1
SECOND = 10**9
UNSYNCHRONIZED, HOLDOVER, SYNCHRONIZED = range(3)
Edges = Optional[tuple[int, int]]


class Answer(NamedTuple):
    status: int
    reason: int
    counter: int
    boot: int
    time: Optional[int]
    interval: Edges
    anchored: bool
    group: int
    group_interval: Edges
    true_interval: Edges


class Start(NamedTuple):
    """Opens every file, and ties the wall clock, in which faults are listed, to true time."""
    version: int
    host: str
    devices: list[int]
    zero: int
    speed: float
    true: int
    wall_s: float


class Told(NamedTuple):
    """An answer whose oscillator was read at some instant from `since` to `until`."""
    device: int
    since: int
    until: int
    answer: Answer


class Silent(NamedTuple):
    device: int
    at: int


class Asked(NamedTuple):
    """Written before a stamp is first sent. `captured` is the counter, the boot, and the bracket of their reading."""
    device: int
    key: str
    at: int
    burst: bool
    captured: Optional[list[int]]


class Issued(NamedTuple):
    """One for every reply, so a key that was sent again has several."""
    device: int
    key: str
    at: int
    id: str
    copies: int
    sha: str
    answer: Answer


class Failed(NamedTuple):
    device: int
    key: str
    at: int
    error: str


class Fetched(NamedTuple):
    """A `get`. `sha` is empty if the device had no such record; `verdict` is empty unless `verify` was run."""
    device: int
    id: str
    at: int
    sha: str
    verdict: str


class Watched(NamedTuple):
    """A device's number in the roster, whom it flags now, and whom it has flagged lately, by the same numbers."""
    device: int
    at: int
    number: int
    flagged: list[int]
    lately: list[int]


Row = Union[Start, Told, Silent, Asked, Issued, Failed, Fetched, Watched]
KINDS: dict[str, Any] = {kind.__name__: kind for kind in (Start, Told, Silent, Asked, Issued, Failed, Fetched, Watched)}


class Writer:
    """Appends to a new file. A row survives this process at once, and its machine after the next `sync`."""

    def __init__(self, folder: Path, job: str, start: Start) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._file = open(folder / f"{job}-{time.time_ns()}.jsonl", "xb", buffering=0)
        self.add(start)

    def add(self, row: Row) -> None:
        self._file.write(json.dumps([type(row).__name__, *row], separators=(",", ":")).encode() + b"\n")

    def sync(self) -> None:
        os.fsync(self._file.fileno())

    def close(self) -> None:
        self.sync()
        self._file.close()


def read(folders: list[Path], job: str = "*") -> Iterator[Row]:
    """Every whole row under the folders, from plain or gzipped files. A torn last line is left out."""
    for path in sorted(path for folder in folders for path in folder.rglob(f"{job}-*.jsonl*")):
        with gzip.open(path, "rt") if path.suffix == ".gz" else open(path) as lines:
            for line in lines:
                if not line.endswith("\n"):
                    break
                kind, *fields = json.loads(line)
                if kind == "Start" and fields[0] != VERSION:
                    raise ValueError(f"{path} has version {fields[0]}, not {VERSION}")
                if kind in ("Told", "Issued"):
                    fields[-1] = Answer._make(tuple(x) if isinstance(x, list) else x for x in fields[-1])
                yield KINDS[kind](*fields)
