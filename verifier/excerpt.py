"""Reads an excerpt, and checks that nothing in its span was left out: docs/formats-archive.md."""

from collections import defaultdict
from hashlib import sha256

from .beside_root import FORGED, is_borne_out, may_lie_beside
from .manifest import BLIND_SPOTS, LOSSES, OF_MINE, WHOLE_ARCHIVE, Finding, Manifest, Summary
from .roster import read_roster
from .store import Store
from .wire import SECOND, Bounds, Reader, require

DEEPEST = 48
LONGEST_COPYING = 20 * SECOND
BEFORE_A_PROMPT_ENTRY = "no source had these entries, which precede one that was witnessed promptly"
NO_FINDINGS = b"meshtime manifest 2\nroster\t0\t" + b"0" * 64 + b"\n"


def _read_branch(reader: Reader, ends: list[Summary], depth: int = 0) -> Summary:
    require(depth <= DEEPEST, "a proof is too deep")
    if not reader.v(1):
        ends.append(Summary.read(reader))
        return ends[-1]
    return _read_branch(reader, ends, depth + 1).join(_read_branch(reader, ends, depth + 1))


def _ends_of(proof: bytes, root: Summary, device: int) -> list[Summary]:
    reader, ends = Reader(proof), list[Summary]()
    require(proof and _read_branch(reader, ends) == root and not reader.left(),
            f"the proof for device {device} is missing or false")
    return ends


class Excerpt:
    def __init__(self, store: Store) -> None:
        self.store = store
        self._rows = self.store.rows
        header = self._rows.get(b"A", b"")
        require(header[:1] == b"\2", "this is not an excerpt of version 2")
        self.roster_file = header[1:]
        self.roster = read_roster(self.roster_file)
        cut = Reader(self._rows.get(b"S", b""))
        self.during = Bounds(cut.v(2**62), cut.v(2**62)) if cut.v(1) else None
        self.devices = [cut.v() for _ in range(cut.v())]
        self.manifest, self.countersignature = Manifest(cut.take(cut.v())), cut.take(cut.v())
        require(not cut.left(), "the excerpt's statement of its span and origin is damaged")
        self.may_be_sealed, self.overlooked = True, 0
        self.disorder = 160 * SECOND
        """How far out of order a log may be."""
        self.on_its_word: list[Finding] = []
        """The findings that neither the root nor the evidence bears out. They change no order."""
        for device, root in self.manifest.accounts.items():
            self._take_account(device, root, Reader(self._rows.get(b"F" + device.to_bytes(4, "big"), b"\0")))
        if b"S\0" in self._rows:
            self._take_unsealed(Reader(self._rows[b"S\0"]))
        require(self.manifest.roster_digest == sha256(self.roster_file).hexdigest(),
                "the manifest names another roster")
        self.proven: dict[int, set[bytes]] = defaultdict(set)
        """The items of each device that `check_complete` has found under the root."""
        self.timed_leaves: set[bytes] = set()
        """Those of them that the root gives a time."""
        self._held: dict[int, set[bytes]] = defaultdict(set)
        for kind, items in ((b"E", self.store.records), (b"R", self.store.receipts)):
            for place, item in items:
                self._hold(place.device, kind + item)
        for key, value in self._rows.items():
            if key[:1] == b"C":
                self._hold(int.from_bytes(key[1:5], "big"), b"K" + bytes([len(key)]) + key + value)

    def _take_unsealed(self, reader: Reader) -> None:
        first = self.manifest.version == 1
        self.may_be_sealed, self.overlooked = bool(reader.v(1)), reader.v((2**40 - 2) * first)
        text = reader.take(reader.left())
        added = Manifest(text).findings
        require(text.startswith(NO_FINDINGS) and text.endswith(b"\n") and text.count(b"\n") == 2 + len(added)
                and all(may_lie_beside(self.manifest, each) for each in added), FORGED)
        added = [each for each in added if each.kind != "key"]
        self.on_its_word = [each for each in added if not is_borne_out(each, self.store, self.roster)]
        self.manifest.findings += added

    def _take_account(self, device: int, root: Summary, reader: Reader) -> None:
        changed = "findings that the excerpt's root covers were changed or left out"
        ends = _ends_of(reader.take(reader.v()), root, device)
        lines = reader.take(reader.left()).split(b"\n")[::-1]
        for end in ends:
            if len(lines) > 1 and sha256(b"F" + lines[-1]).digest() == end.digest:
                self.manifest.take(lines.pop().decode(errors="replace").split("\t")[3:])
            else:
                require(not self._needs(end, device), changed)
        require(lines == [b""], changed)

    def _needs(self, end: Summary, device: int) -> bool:
        wanted = end.audience if self.chosen(device) else end.audience & OF_MINE
        return bool(end.always or wanted and self.in_span(Bounds(end.earliest, end.latest)))

    def _hold(self, device: int, item: bytes) -> None:
        digest = sha256(item).digest()
        require(digest not in self._held[device], f"it holds something of device {device} twice")
        self._held[device].add(digest)

    def chosen(self, device: int) -> bool:
        """Whether the logs under that number may hold its stamps."""
        return not self.devices or not self.roster.holders(device).isdisjoint(self.devices)

    def in_span(self, edges: Bounds | None) -> bool:
        during = self.during
        return not during or bool(edges and max(edges.earliest, during.earliest) <= min(edges.latest, during.latest))

    def missing(self, losses: list[str]) -> list[Finding]:
        """The losses and blind spots that may hide a selected stamp, or a flag against one."""
        return [each for each in self.manifest.findings
                if each.kind in losses + BLIND_SPOTS and (self.during or each.kind != "past head")
                and (each.journal or each.device == WHOLE_ARCHIVE or self.chosen(each.device))
                and self.in_span(Bounds(each.when.earliest - self.disorder, each.when.latest + (
                    LONGEST_COPYING if each.detail.startswith(BEFORE_A_PROMPT_ENTRY) else self.disorder)))]

    def check_complete(self) -> None:
        """Raises Refused unless it holds all that the root covers in its span, and nothing that the root does not."""
        for device in sorted(self.manifest.shares.keys() | self._held.keys()):
            ends: list[Summary] = []
            if device in self.manifest.shares:
                ends = _ends_of(self._rows.get(b"P" + device.to_bytes(4, "big"), b""), self.manifest.shares[device],
                                device)
            require(all(end.digest in self._held[device] for end in ends if self._needs(end, device)),
                    f"records of device {device} were left out")
            self.proven[device] = {end.digest for end in ends}
            self.timed_leaves.update(end.digest for end in ends if end.earliest <= end.latest)
            require(self._held[device] <= self.proven[device],
                    f"it holds something of device {device} that was not in the archive")
        places = [place for place, _ in self.store.records if not place.stream]
        for last, place in zip(places, places[1:]):
            require(last[:2] != place[:2] or place.seq <= last.seq + 1
                    or any(each.kind in LOSSES + BLIND_SPOTS and each.covers(*place[:2], place.seq - 1)
                           for each in self.manifest.findings), f"records of device {place.device} were left out")
