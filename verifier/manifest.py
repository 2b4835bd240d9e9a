"""Reads a manifest: docs/formats-archive.md."""

from collections import defaultdict
from hashlib import sha256
from typing import NamedTuple

from .wire import Bounds, Reader, Start, require

LOSSES = ["damaged", "gap", "lost tail", "left out"]
FAULTS = [*LOSSES, "fork", "rewritten", "backdated", "postdated", "contradicted", "overlap"]
DOUBTS = [*FAULTS[len(LOSSES):], "flagged", "disowned", "disputed"]
OPEN_TAILS = ["missing disk", "uncovered", "past head"]
BLIND_SPOTS = ["missing gateway", "awaited", *OPEN_TAILS]
KINDS = [*FAULTS, *DOUBTS, "accused", "unwitnessed", "key", "torn tail", "spoilt copy", "unread", *BLIND_SPOTS]
ALL_TIME = Bounds(0, 2**63 - 1)
WHOLE_ARCHIVE = 2**32 - 1
STAMPS, OF_DEVICE, OF_MINE = 1, 2, 4


class Summary(NamedTuple):
    digest: bytes
    earliest: int
    latest: int
    audience: int
    """Which excerpts that reach into its time must hold it."""
    always: int

    @staticmethod
    def read(reader: Reader) -> "Summary":
        return Summary(reader.take(32), reader.i64(), reader.i64(), reader.v(STAMPS | OF_DEVICE | OF_MINE), reader.v(1))

    def encode(self) -> bytes:
        edges = (edge.to_bytes(8, "big", signed=True) for edge in (self.earliest, self.latest))
        return self.digest + b"".join(edges) + bytes([self.audience, self.always])

    def join(self, right: "Summary") -> "Summary":
        return Summary(sha256(b"N" + self.encode() + right.encode()).digest(), min(self.earliest, right.earliest),
                       max(self.latest, right.latest), self.audience | right.audience, self.always | right.always)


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

    def covers(self, device: int, boot: int, seq: int) -> bool:
        return (self.device, self.boot, self.journal) == (device, boot, False) and self.first <= seq <= self.last


def general(kind: str, detail: str) -> Finding:
    return Finding(WHOLE_ARCHIVE, 0, False, 0, 0, None, ALL_TIME, kind, detail)


class Source(NamedTuple):
    taken: str
    kind: str
    digest: str
    name: str
    problem: str

    def is_read_again(self, later: "Source", by_path: bool) -> bool:
        """Only for the lines of versions up to 0.3, whose kinds are one word."""
        if by_path:
            return (self.name, self.digest * (self.kind == "disk")) == (
                later.name, later.digest * (later.kind == "disk"))
        if not self.kind or " " in self.kind or self.name != later.name:
            return False
        if self.kind == "disk":
            return later.kind.startswith("disk") and self.digest == later.digest
        return self.kind == later.kind


class Manifest:
    def __init__(self, text: bytes) -> None:
        self.text, self.root = text, sha256(text).digest()
        self.findings: list[Finding] = []
        self.shares: dict[int, Summary] = {}
        self.accounts: dict[int, Summary] = {}
        """For each device, the root of the statements about it, from version 3."""
        self._last_taken = ""
        self.extends = ""
        """The root of the seal that it follows, if any."""
        self.timeless: dict[int, int] = {}
        """For each device, how many of its stamps have no time of their own."""
        self.unbroken: dict[Start, list[Bounds]] = defaultdict(list)
        self.rewound: dict[Start, list[Bounds]] = defaultdict(list)
        self.unheeded: set[tuple[int, int]] = set()
        """Each is a device, and one whose accusations of it, or whose receipts, were set aside."""
        self.tries: list[set[str]] = []
        """The ids of the tries of each event that has one with no date."""
        first, roster, *lines = (line.split("\t") for line in text.decode(errors="replace").split("\n"))
        require(first in ([f"meshtime manifest {version}"] for version in (1, 2, 3, 4)) and len(roster) == 3,
                "the manifest is of an unknown version")
        self.version = int(first[0][-1])
        self.roster_version, self.roster_digest = int(roster[1]), roster[2]
        self.astray = False
        """Mesh time is known to have been far from true time."""
        self._sources: list[Source] = []
        self._lines = {sha256(line[7:]).hexdigest(): Source(*line.decode(errors="replace").split("\t")[1:])
                       for line in text.split(b"\n") if line.startswith(b"source\t") and line.count(b"\t") == 5}
        """The sources, by the digests of their lines."""
        for line in lines:
            self.take(line)

    def take(self, line: list[str]) -> None:
        """A line of its text, or the end of a statement in one of its accounts."""
        match line:
            case ["source", taken, kind, digest, name, problem]:
                self._sources.append(Source(taken, kind, digest, name, problem))
            case ["device", device, summary, timeless]:
                self.timeless[int(device)] = int(timeless)
                self.shares[int(device)] = Summary.read(Reader(bytes.fromhex(summary)))
            case ["finding", device, boot, stream, first_seq, last, stamp, earliest, latest, kind, detail]:
                self.findings.append(Finding(int(device), int(boot, 16), stream == "journal", int(first_seq),
                                             int(last), int(stamp) if stamp else None,
                                             Bounds(int(earliest), int(latest)), kind, detail))
            case ["unbroken" | "rewound" as word, device, boot, earliest, latest] if self.version > 1:
                (self.unbroken if word == "unbroken" else self.rewound)[Start(int(device), int(boot, 16))].append(
                    Bounds(int(earliest), int(latest)))
            case ["sources", _, taken, _] if self.version > 2:
                self._last_taken = taken
            case ["account", device, summary] if self.version > 2:
                self.accounts[int(device)] = Summary.read(Reader(bytes.fromhex(summary)))
            case ["extends", root, _] if self.version > 2:
                self.extends = root
            case ["tries", _, ids] if self.version > 2:
                self.tries.append(set(ids.split(" ")))
            case ["astray"] if self.version > 1:
                self.astray = True
            case ["unheeded", device, witness] if self.version > 1:
                self.unheeded.add((int(device), int(witness)))
            case _:
                require(line == [""], "the manifest has a malformed line")

    def unread(self, by_path: bool) -> list[Finding]:
        """`by_path`: as a bundle of version 2 or less had them."""
        unread: list[Source] = []
        for source in self._sources:
            unread = [each for each in unread if not each.is_read_again(source, by_path)]
            unread += [source] if source.problem else []
        settled = {self._lines.get(each.digest) for each in self._sources if each.kind == "settled"}
        found = [general("unread", f"{each.name} was not read in full: {each.problem}")
                 for each in unread if each not in settled]
        return found if by_path else list(dict.fromkeys(found))

    def failed_readings(self) -> list[Finding]:
        """As a bundle of version 4 has them."""
        failed: list[Source] = []
        for source in self._sources:
            failed = [each for each in failed if each.name != source.name
                      or not (source.kind == "settled" or f"{source.kind} ".startswith(f"{each.kind} "))]
            failed += [source] if source.problem else []
        return [general("unread", f"{each.name} was not read in full: {each.problem}") for each in failed]

    def has_read(self, gateway: int) -> bool:
        """By a list of sources, which version 3 does not show."""
        archives = {each.name for each in self._sources if each.kind == "gateway"}
        read = archives or {each.kind for each in self._sources}
        return not read.isdisjoint((f"device {gateway}", f"disk {gateway}"))

    def last_taken(self) -> str:
        """The date of its latest source, by the collecting host's clock."""
        return max((each.taken for each in self._sources), default=self._last_taken)

    def stretch(self, start: Start, reading: int) -> Bounds | None:
        """The stretch around a reading in which the counter was unbroken."""
        return next((each for each in self.unbroken[start] if each.earliest <= reading <= each.latest), None)

    def is_rewound(self, start: Start, reading: int) -> bool:
        return any(each.earliest <= reading <= each.latest for each in self.rewound[start])
