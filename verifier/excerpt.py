"""Reads an excerpt, and checks that nothing in its span was left out: docs/formats-archive.md."""

from collections import defaultdict
from hashlib import sha256

from .manifest import BLIND_SPOTS, LOSSES, WHOLE_ARCHIVE, Finding, Manifest, Summary
from .roster import read_roster
from .store import Store
from .wire import SECOND, Bounds, Reader, require

DEEPEST = 48


def _read_branch(reader: Reader, ends: list[Summary], depth: int = 0) -> Summary:
    require(depth <= DEEPEST, "a proof is too deep")
    if not reader.v(1):
        ends.append(Summary.read(reader))
        return ends[-1]
    return _read_branch(reader, ends, depth + 1).join(_read_branch(reader, ends, depth + 1))


class Excerpt:
    def __init__(self, store: Store) -> None:
        self.store = store
        self._rows = self.store.rows
        header = self._rows.get(b"A", b"")
        require(header[:1] == b"\2", "this is not an excerpt of version 2")
        self.roster_file = header[1:]
        self.roster = read_roster(self.roster_file)
        cut = Reader(self._rows.get(b"S", b""))
        self.during = Bounds(cut.v(), cut.v()) if cut.u(8) else None
        self.devices = [cut.v() for _ in range(cut.v())]
        self.manifest, self.countersignature = Manifest(cut.take(cut.v())), cut.take(cut.v())
        self.may_be_sealed, self.overlooked = True, 0
        self.disorder = 160 * SECOND
        """How far out of order a log may be."""
        if unsealed := self._rows.get(b"S\0"):
            reader = Reader(unsealed)
            self.may_be_sealed, self.overlooked = bool(reader.u(8)), reader.v()
            self.manifest.findings += [each for each in Manifest(reader.take(reader.left())).findings
                                       if each.kind != "key"]
        require(self.manifest.roster_digest == sha256(self.roster_file).hexdigest(),
                "the manifest names another roster")
        self.proven: dict[int, set[bytes]] = defaultdict(set)
        """The items of each device that `check_complete` has found under the root."""
        self._held: dict[int, set[bytes]] = defaultdict(set)
        for kind, items in ((b"E", self.store.records), (b"R", self.store.receipts)):
            for place, item in items:
                self._hold(place.device, kind + item)
        for key, value in self._rows.items():
            if key[:1] == b"C":
                self._hold(int.from_bytes(key[1:5], "big"), b"K" + bytes([len(key)]) + key + value)

    def _hold(self, device: int, item: bytes) -> None:
        digest = sha256(item).digest()
        require(digest not in self._held[device], f"it holds something of device {device} twice")
        self._held[device].add(digest)

    def chosen(self, device: int) -> bool:
        return not self.devices or device in self.devices

    def in_span(self, edges: Bounds | None) -> bool:
        during = self.during
        return not during or bool(edges and max(edges.earliest, during.earliest) <= min(edges.latest, during.latest))

    def missing(self) -> list[Finding]:
        """The losses and blind spots that may hide a selected stamp, or a flag against one."""
        return [each for each in self.manifest.findings
                if each.kind in LOSSES + BLIND_SPOTS
                and (each.journal or each.device == WHOLE_ARCHIVE or self.chosen(each.device))
                and self.in_span(Bounds(each.when.earliest - self.disorder, each.when.latest + self.disorder))]

    def check_complete(self) -> None:
        """Raises Refused unless it holds all that the root covers in its span, and nothing that the root does not."""
        for device in sorted(self.manifest.shares.keys() | self._held.keys()):
            ends: list[Summary] = []
            if device in self.manifest.shares:
                proof = Reader(self._rows.get(b"P" + device.to_bytes(4, "big"), b""))
                require(proof.left() and _read_branch(proof, ends) == self.manifest.shares[device],
                        f"the proof for device {device} is missing or false")
            for end in ends:
                needed = end.accusation or (
                    end.stamps and self.chosen(device) and self.in_span(Bounds(end.earliest, end.latest)))
                require(not needed or end.digest in self._held[device], f"records of device {device} were left out")
            self.proven[device] = {end.digest for end in ends}
            require(self._held[device] <= self.proven[device],
                    f"it holds something of device {device} that was not in the archive")
