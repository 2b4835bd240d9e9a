"""The record: what clients sent and got back, as one JSON array a line. Every instant is true time in nanoseconds."""
import gzip
import json
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple, Optional, Union, get_args

VERSION = 2
SECOND = 10**9
UNSYNCHRONIZED, HOLDOVER, SYNCHRONIZED = range(3)
STATUSES = ("unsynchronized", "holdover", "synchronized")
TICK = 63
UNANSWERED = "no reply"
SURFACE = -1  # Stands for the gateways' archive where a row names a device.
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
    era: int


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
    """One for every reply, so a key that was sent again has several. `receipts` is in hexadecimal."""
    device: int
    key: str
    at: int
    id: str
    copies: int
    sha: str
    receipts: str
    answer: Answer


class Doubted(NamedTuple):
    """The daemon said that the stamp may have been issued. `id` is empty if it named none."""
    device: int
    key: str
    at: int
    id: str


class Failed(NamedTuple):
    device: int
    key: str
    at: int
    error: str


class Fetched(NamedTuple):
    """A `get`, or an `export` if the device is SURFACE. `sha` is empty if there was no such record.

    `verdict` is empty unless `verify` was run.
    """
    device: int
    id: str
    at: int
    sha: str
    verdict: str


class Sought(NamedTuple):
    """An audit asked all of one machine's devices for the record, while the mine was up, and none had it."""
    id: str


class Vouched(NamedTuple):
    """What `verify` made of the receipts that came with a stamp. Devices have their numbers in the roster."""
    id: str
    holders: list[int]
    contradicting: list[int]
    true_interval: Optional[list[int]]


class Listed(NamedTuple):
    """An event in a timeline: that of the gateways' archive, or else that of all disks collected together."""
    at_surface: bool
    id: str
    label: str
    in_doubt: bool
    other_tries: str = ""
    timeline: str = ""

    @property
    def tries(self) -> list[str]:
        return [self.id, *self.other_tries.split()]


class Assured(NamedTuple):
    """A GO from `wait`. `group` is 0 unless it judged the group interval, and `width` is the whole width then."""
    device: int
    at: int
    boot: int
    counter: int
    group: int
    width: Optional[int]
    limit: int
    lasts: int


class Surveyed(NamedTuple):
    """Whom a gateway's `mine` showed as silent, and as unknown, by their numbers in the roster."""
    device: int
    since: int
    until: int
    silent: list[int]
    unknown: list[int] = []


class Watched(NamedTuple):
    """A device's number in the roster, and by the same numbers whom it flags now, has flagged lately, and hears."""
    device: int
    at: int
    number: int
    flagged: list[int]
    lately: list[int]
    heard: list[int]


class Streamed(NamedTuple):
    """A line of `events`, and when its consumer read it. `data` is in hexadecimal, and `stated` sums up its answer."""
    id: str
    at: int
    cursor: str
    name: str
    label: str
    digest: str
    data: str
    urgent: bool
    stated: str


class Broke(NamedTuple):
    """The stream of events ended, or refused its consumer's cursor."""
    at: int
    error: str


Row = Union[Start, Told, Silent, Asked, Issued, Doubted, Failed, Fetched, Vouched, Listed, Assured, Surveyed, Watched,
            Streamed, Broke, Sought]
KINDS: dict[str, Any] = {kind.__name__: kind for kind in get_args(Row)}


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
