"""Verifies every entry of an excerpt, and works out which of its stamps are in doubt."""

from collections import defaultdict
from typing import NamedTuple

from .entry import Entry, Stamp, read_entry, read_envelope
from .excerpt import LOSSES, Excerpt
from .neighbours import Neighbours
from .receipts import Place, Receipt, read_receipt
from .record import check_entry, check_stamp, require_unrefuted
from .wire import SECOND, Bounds, Reader, Refused, Start

ACCUSATION = 1
FLAG_DELAY = 60 * SECOND
DOUBTS = {"fork", "rewritten", "backdated", "postdated", "contradicted", "overlap", "flagged", "disputed"}


class Event(NamedTuple):
    issuer: Start
    stamp: Stamp
    doubt: bool
    cautioned: bool
    """It needs a caution, even if it is not in doubt."""
    place: str
    neighbours: Neighbours

    @property
    def rough(self) -> Bounds | None:
        answer = self.stamp.answer
        return answer.interval or answer.true_interval or answer.group_interval


class Evidence:
    """`events` has the selected stamps by id. `faults` says what is missing, or proves an issuer faulty."""

    def __init__(self, excerpt: Excerpt) -> None:
        self._excerpt = excerpt
        self.events: dict[str, Event] = {}
        self.faults = [f"a source was not read in full: {source}" for source in excerpt.unread]
        self._entries: dict[Place, list[Entry]] = defaultdict(list)
        self._receipts: dict[Place, list[Receipt]] = defaultdict(list)
        self._accusations: dict[int, list[tuple[int, Bounds]]] = defaultdict(list)
        self._accused: set[int] = set()
        self._findings = defaultdict(list)
        self._key_cautions: set[bytes] = set()
        for receipt in (read_receipt(data) for _, data in excerpt.store.receipts):
            self._receipts[receipt.place].append(receipt)
        for _, record in excerpt.store.records:
            self._take_record(record)
        self.faults += [f"{excerpt.roster.describe(each.device)}: {each.kind}: {each.detail}"
                        for each in excerpt.missing() if each.kind in LOSSES]
        for finding in excerpt.findings:
            if not finding.journal:
                self._findings[finding.device, finding.boot].append(finding)
        self._read_accusations()
        for place, entries in self._entries.items():
            for entry in entries:
                self._take_stamps(place, entry)

    def _take_record(self, record: bytes) -> None:
        _, _, payload, signature = read_envelope(record)
        entry = read_entry(payload)
        try:
            if check_entry(entry, payload, signature, self._excerpt.roster):
                self._key_cautions.add(entry.hash)
            self._entries[Place(*entry.issuer, entry.stream, entry.seq)].append(entry)
        except Refused as why:
            self.faults.append(f"entry {entry.seq} of device {entry.issuer.device}: {why}")

    def _read_accusations(self) -> None:
        """Keeps, for each accusation, the span that it surely covers."""
        raised: dict[tuple[Start, int], Bounds] = {}
        for entry in (entry for place in sorted(self._entries) for entry in self._entries[place]):
            for reader in (Reader(body) for kind, body in entry.notes if kind == ACCUSATION):
                accused, _, cleared, _ = reader.u(32), reader.u(8), reader.u(8), reader.take(16)
                when = Bounds(reader.i64(), reader.i64()) if reader.u(8) else None
                self._accused.add(accused)
                since = raised.pop((entry.issuer, accused), None) if cleared else when
                if when and since:
                    span = Bounds(since.latest - FLAG_DELAY, when.earliest)
                    self._accusations[accused].append((entry.issuer.device, span))
                if when and not cleared:
                    raised[entry.issuer, accused] = when

    def _convicted(self, device: int, stated: Bounds | None) -> bool:
        accusers = {accuser for accuser, span in self._accusations[device]
                    if stated and span.earliest <= stated.latest and stated.earliest <= span.latest}
        return len(accusers) > self._excerpt.roster.terms.tolerated_faults

    def _take_stamps(self, place: Place, entry: Entry) -> None:
        roster = self._excerpt.roster
        successors = self._entries.get(place._replace(seq=place.seq + 1), [])
        hashes = {other.hash for other in self._entries[place]}
        forked = len(hashes) > 1 or any(after.prev not in hashes for after in successors[:1])
        if forked:
            self.faults.append(f"device {place.device} signed different entries for place {place.seq}")
        for index, stamp in enumerate(entry.stamps):
            name = f"{place.device}-{place.boot:016x}-{place.seq}-{index}"
            try:
                require_unrefuted(check_stamp(entry, stamp, roster, [])[0])
            except Refused as why:
                self.faults.append(f"{name}: {why}")
                continue
            neighbours, _ = check_stamp(entry, stamp, roster, self._receipts[place])
            against = neighbours.contradicting
            denied = any(each.said.holder in against - self._accused for each in self._receipts[place])
            try:
                require_unrefuted(neighbours)
            except Refused as why:
                denied = True
                self.faults.append(f"{name}: {why}")
            named = {finding.kind for finding in self._findings[place.device, place.boot]
                     if finding.first <= place.seq <= finding.last and finding.stamp in (None, index)}
            doubt = forked or denied or bool(named & DOUBTS) or self._convicted(place.device, stamp.answer.interval)
            event = Event(entry.issuer, stamp, doubt,
                          doubt or "unwitnessed" in named or entry.hash in self._key_cautions,
                          roster.devices[place.device].place(entry.roster_version), neighbours)
            if self._excerpt.chosen(place.device) and any(
                    map(self._excerpt.in_span, (event.rough, stamp.answer.true_interval))):
                self.events[name if name not in self.events else f"{name} {stamp.digest.hex()}"] = event
