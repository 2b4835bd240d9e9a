"""Reads a manifest: docs/formats-archive.md."""

from hashlib import sha256
from typing import NamedTuple

from .wire import Bounds, Reader, require

LOSSES = ["damaged", "gap", "lost tail", "unread", "left out"]
FAULTS = [*LOSSES, "fork", "rewritten", "backdated", "postdated", "contradicted", "overlap"]
DOUBTS = [*FAULTS[len(LOSSES):], "flagged", "disputed"]
BLIND_SPOTS = ["missing disk", "uncovered"]
ALL_TIME = Bounds(0, 2**63 - 1)
WHOLE_ARCHIVE = 2**32 - 1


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

    def join(self, right: "Summary") -> "Summary":
        return Summary(sha256(b"N" + self.encode() + right.encode()).digest(), min(self.earliest, right.earliest),
                       max(self.latest, right.latest), self.stamps | right.stamps, self.accusation | right.accusation)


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


class Manifest:
    def __init__(self, text: bytes) -> None:
        self.text, self.root = text, sha256(text).digest()
        self.findings: list[Finding] = []
        self.shares: dict[int, Summary] = {}
        self.timeless: dict[int, int] = {}
        """For each device, how many of its stamps have no time of their own."""
        first, roster, *lines = (line.split("\t") for line in text.decode(errors="replace").split("\n"))
        require(first == ["meshtime manifest 1"] and len(roster) == 3, "the manifest is of an unknown version")
        self.roster_version, self.roster_digest = int(roster[1]), roster[2]
        problems = {}
        for line in lines:
            match line:
                case ["source", _, kind, digest, name, problem]:
                    problems[name, digest if kind == "disk" else ""] = problem
                case ["device", device, summary, timeless]:
                    self.timeless[int(device)] = int(timeless)
                    self.shares[int(device)] = Summary.read(Reader(bytes.fromhex(summary)))
                case ["finding", device, boot, stream, first_seq, last, stamp, earliest, latest, kind, detail]:
                    self.findings.append(Finding(int(device), int(boot, 16), stream == "journal", int(first_seq),
                                                 int(last), int(stamp) if stamp else None,
                                                 Bounds(int(earliest), int(latest)), kind, detail))
                case _:
                    require(line == [""], "the manifest has a malformed line")
        self.findings += [Finding(WHOLE_ARCHIVE, 0, False, 0, 0, None, ALL_TIME, "unread",
                                  f"{name} was not read in full: {problem}")
                          for (name, _), problem in problems.items() if problem]
