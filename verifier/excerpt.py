"""Reads an excerpt, and checks that nothing in its span was left out: docs/formats-archive.md."""

from collections import defaultdict
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from .roster import read_roster
from .store import Store
from .wire import SECOND, Bounds, Reader, require

DEEPEST = 48
DISORDER = 120 * SECOND
LOSSES = {"damaged", "gap", "lost tail", "unread", "left out"}
BLIND_SPOTS = {"missing disk", "uncovered"}


class Summary(NamedTuple):
    digest: bytes
    earliest: int
    latest: int
    stamps: int
    accusation: int

    @staticmethod
    def read(reader: Reader) -> "Summary":
        return Summary(reader.take(32), reader.i64(), reader.i64(), reader.u(8), reader.u(8))

    def encode(self) -> bytes:
        edges = (edge.to_bytes(8, "big", signed=True) for edge in (self.earliest, self.latest))
        return self.digest + b"".join(edges) + bytes([self.stamps, self.accusation])


class Finding(NamedTuple):
    """What the audit of the whole archive said, as its manifest has it."""

    device: int
    boot: int
    journal: bool
    first: int
    last: int
    stamp: int | None
    when: Bounds
    kind: str
    detail: str


def _read_branch(reader: Reader, ends: list[Summary], depth: int = 0) -> Summary:
    require(depth <= DEEPEST, "a proof is too deep")
    if not reader.v(1):
        ends.append(Summary.read(reader))
        return ends[-1]
    left, right = _read_branch(reader, ends, depth + 1), _read_branch(reader, ends, depth + 1)
    return Summary(sha256(b"N" + left.encode() + right.encode()).digest(), min(left.earliest, right.earliest),
                   max(left.latest, right.latest), left.stamps | right.stamps, left.accusation | right.accusation)


class Excerpt:
    def __init__(self, path: Path) -> None:
        self.store = Store(path)
        self._rows = self.store.rows
        header = self._rows.get(b"A", b"")
        require(header[:1] == b"\2", "this is not an excerpt of version 2")
        self.roster_file = header[1:]
        self.roster = read_roster(self.roster_file)
        cut = Reader(self._rows.get(b"S", b""))
        self.during = Bounds(cut.v(), cut.v()) if cut.u(8) else None
        self.devices = [cut.v() for _ in range(cut.v())]
        self.manifest, self.countersignature = cut.take(cut.v()), cut.take(cut.v())
        self.root = sha256(self.manifest).digest()
        self.findings: list[Finding] = []
        self.unread: list[str] = []
        self.timeless = 0
        """How many stamps of the chosen devices no span can select."""
        self._shares: dict[int, Summary] = {}
        self._read_manifest()
        self._held: dict[int, set[bytes]] = defaultdict(set)
        for kind, items in ((b"E", self.store.records), (b"R", self.store.receipts)):
            for place, item in items:
                self._hold(place.device, kind + item)
        for key, value in self._rows.items():
            if key[:1] == b"C":
                self._hold(int.from_bytes(key[1:5], "big"), b"K" + bytes([len(key)]) + key + value)

    def _read_manifest(self) -> None:
        first, roster, *lines = (line.split("\t") for line in self.manifest.decode(errors="replace").split("\n"))
        require(first == ["meshtime manifest 1"], "the manifest is of an unknown version")
        require(roster[2:] == [sha256(self.roster_file).hexdigest()], "the manifest names another roster")
        problems = {}
        for line in lines:
            match line:
                case ["source", _, kind, digest, name, problem]:
                    problems[name, digest if kind == "disk" else ""] = problem
                case ["device", device, summary, timeless]:
                    self.timeless += int(timeless) * self.chosen(int(device))
                    self._shares[int(device)] = Summary.read(Reader(bytes.fromhex(summary)))
                case ["finding", device, boot, stream, first_seq, last, stamp, earliest, latest, kind, detail]:
                    self.findings.append(Finding(int(device), int(boot, 16), stream == "journal", int(first_seq),
                                                 int(last), int(stamp) if stamp else None,
                                                 Bounds(int(earliest), int(latest)), kind, detail))
                case _:
                    require(line == [""], "the manifest has a malformed line")
        self.unread = [f"{name}: {problem}" for (name, _), problem in problems.items() if problem]

    def _hold(self, device: int, item: bytes) -> None:
        self._held[device].add(sha256(item).digest())

    def chosen(self, device: int) -> bool:
        return not self.devices or device in self.devices

    def in_span(self, edges: Bounds | None) -> bool:
        during = self.during
        return not during or bool(edges and max(edges.earliest, during.earliest) <= min(edges.latest, during.latest))

    def missing(self) -> list[Finding]:
        """The losses and blind spots that may hide a selected stamp, or a flag against one."""
        return [each for each in self.findings
                if each.kind in LOSSES | BLIND_SPOTS and (each.journal or self.chosen(each.device))
                and self.in_span(Bounds(each.when.earliest - DISORDER, each.when.latest + DISORDER))]

    def check_complete(self) -> None:
        """Raises Refused unless it holds all that the root covers in its span, and nothing that the root does not."""
        for device in sorted(self._shares.keys() | self._held.keys()):
            ends: list[Summary] = []
            if device in self._shares:
                proof = Reader(self._rows.get(b"P" + device.to_bytes(4, "big"), b""))
                require(proof.left() and _read_branch(proof, ends) == self._shares[device],
                        f"the proof for device {device} is missing or false")
            for end in ends:
                needed = end.accusation or (
                    end.stamps and self.chosen(device) and self.in_span(Bounds(end.earliest, end.latest)))
                require(not needed or end.digest in self._held[device], f"records of device {device} were left out")
            require(self._held[device] <= {end.digest for end in ends},
                    f"it holds something of device {device} that was not in the archive")
