"""Verifies every entry of an excerpt, and works out its events and the findings about them."""

from collections import defaultdict
from collections.abc import Container
from functools import cache, partial
from typing import NamedTuple

from . import early
from .answer import Answer
from .civil import show_time
from .covers import covered_in
from .entry import Entry, Stamp, read_entry, read_envelope
from .excerpt import Excerpt
from .flags import FlagBook, Occasion, stated_by
from .hindsight import Clock, Hindsight
from .lost_flags import FLAG_MAY_BE_LOST, LostFlags
from .manifest import ALL_TIME, DOUBTS, Finding
from .names import named
from .notes import Note, apply_note, covers, estimate, moment_of, open_note, spans_relied_on
from .parts import SEAM
from .receipts import Place, Receipt, read_receipt
from .record import (check_entry, check_stamp, disowned, history_of, is_sound, issuer_of, key_caution, number_now,
                     require_unrefuted, retry_caution, survey_for)
from .spells import FLAG_DELAY
from .trails import Moment
from .tries import StampId, Tries, choose, fold, keys_in, nearest_stamp
from .wire import Bounds, Refused, Start, require

BLOCK_PLACES = 32
BATTERY = 2
ANY_READING = Bounds(-2**63, 2**63)


class Event(NamedTuple):
    issuer: Start
    seq: int
    index_in_entry: int
    stamp: Stamp
    answer: Answer
    """The stamp's, narrowed by any notes."""
    moment: Moment
    notes: list[Note]
    """Those that narrow it."""
    doubt: bool
    caution: str
    place: str
    witnesses: int
    vouched: bool
    within: int | None
    witnessed: Moment
    unbroken: Bounds | None
    """The stretch of its issuer's counter around it that is known to be unbroken."""
    rewound: bool
    estimate: Bounds | None
    """For a stamp with no time: when it was, if a counter that nobody watched was sound."""
    issuer_name: str
    issuer_now: int
    """The number that its issuer has now."""
    other_tries: list[StampId]
    seam: list[bytes] | None
    """Names the last blackout that calendars bridged before it. None if its device had yet to learn of any."""
    hindsight: Hindsight | None

    @property
    def landmarks(self) -> list[Moment]:
        return [each for note in self.notes for each in note.landmarks]

    @property
    def id(self) -> str:
        return f"{self.issuer.device}-{self.issuer.boot:016x}-{self.seq}-{self.index_in_entry}"


def _only_dates(receipt: Receipt, entry: Entry) -> bool:
    """Which is all that a holder from far away may do."""
    said = receipt.said
    postdates = any(said.held and each.answer.interval and said.era == each.era
                    and said.held.latest < each.answer.interval.earliest for each in entry.stamps)
    return receipt.hash == entry.hash and not (postdates or said.mesh or said.group or said.truth) and said.age is None


class Evidence:
    """`events` has the selected stamps. `faults` says what does not verify, or proves an issuer faulty."""

    def __init__(self, excerpt: Excerpt, version: int, voided: Container[Place] = ()) -> None:
        """By the rules of that version of a bundle. An early one leaves out the `voided` entries of revoked keys."""
        self._early, self._voided = version < 4, voided
        self._covered = covered_in(excerpt.store, excerpt.roster)
        self._disowned: dict[bytes, str] = {}
        self._excerpt, self._version = excerpt, version
        self.events: list[Event] = []
        self.faults: list[str] = []
        self.key_findings: list[Finding] = []
        self.notes: dict[Start, list[Note]] = defaultdict(list)
        self.timeless = dict(excerpt.manifest.timeless)
        """For each device, how many of its stamps no span can select."""
        self._entries: dict[Place, list[Entry]] = defaultdict(list)
        self._receipts: dict[Place, list[Receipt]] = defaultdict(list)
        self._findings = defaultdict(list)
        self._key_cautions: dict[bytes, str] = {}
        for place, receipt in ((place, read_receipt(data)) for place, data in excerpt.store.receipts):
            require(place == receipt.place, f"a receipt for device {place.device} is misplaced")
            self._receipts[receipt.place].append(receipt)
        for place, record in excerpt.store.records:
            self._take_record(place, record)
        for place in sorted({*self._entries, *self._receipts}):
            self._find_keys(place)
        for finding in excerpt.manifest.findings:
            self._findings[finding.device, finding.boot].append(finding)
        logs = defaultdict(list)
        for entry in (each for place in sorted(self._entries) for each in self._entries[place]):
            logs[entry.issuer, entry.stream].append(entry)
        self._flags = FlagBook(logs, excerpt.roster, excerpted=True, unheeded=excerpt.manifest.unheeded,
                               aftermath=0 if self._early else FLAG_DELAY)
        for key in sorted(key for key in excerpt.store.rows if key[:1] == b"N" and version > 1):
            self._take_note(key, open_note(excerpt.store.rows[key], excerpt.roster))
        # A missing landmark also leaves counters unwatched, so that cause is named first.
        for note in (each for notes in self.notes.values() for each in notes):
            require(note.unwatched or self._is_unbroken(note),
                    f"a note on device {note.issuer.device} relies on its counter while that was unwatched or accused")
        passages = [note.passage for notes in self.notes.values() for note in notes if note.passage]
        voters = [each for each in passages if each.device in each.voters]
        self._clocks = {start: [(note, Clock(note.passage, voters, excerpt.roster.terms)) for note in notes
                                if note.passage] for start, notes in self.notes.items()}
        nearest = partial(nearest_stamp, self._entries, excerpt.roster, self._is_sound, any_counter=version < 5)
        self._tries = fold(((issuer_of(entry, excerpt.roster).keys[0].public, entry, index, key)
                            for entries in self._entries.values() for entry in entries[:1]
                            for index, key in keys_in(entry) if version > 3 and self._is_sound(entry, index)),
                           partial(choose if version > 4 else early.choose_try, nearest=cache(nearest)))
        self._lost_flags = LostFlags(excerpt, self.journals())
        for place, entries in self._entries.items():
            for entry in entries:
                self._take_stamps(place, entry)

    def journals(self) -> list[Entry]:
        """The soundly signed entries of journals."""
        return [entry for place, entries in self._entries.items() for entry in entries
                if place.stream and not self._disowned[entry.hash]]

    def _is_sound(self, entry: Entry, index: int) -> bool:
        return not self._disowned[entry.hash] and is_sound(entry, index, self._excerpt.roster)

    def _take_record(self, place: Place, record: bytes) -> None:
        _, _, payload, signature = read_envelope(record)
        entry, roster = read_entry(payload), self._excerpt.roster
        require(place == (*entry.issuer, entry.stream, entry.seq), f"an entry of device {place.device} is misplaced")
        try:
            key = check_entry(entry, payload, signature, roster)
            stolen = disowned(entry, key, roster, self._covered)
            require(not (stolen and self._early and place in self._voided), stolen)
            self._disowned[entry.hash] = "" if self._early else stolen
            self._key_cautions[entry.hash] = (early.key_caution if self._early else key_caution)(entry, key, roster)
            self._entries[place].append(named(entry, history_of(entry, roster)))
        except Refused as why:
            self.faults.append(f"entry {entry.seq} of device {entry.issuer.device}: {why}")

    def _find_keys(self, place: Place) -> None:
        """As in the audit, one caution on neighbouring entries of a block makes one finding."""
        entries = self._entries.get(place, [])
        found = [("disowned" if self._disowned[each.hash] and each.stamps else "key",
                  self._disowned[each.hash] or self._key_cautions[each.hash]) for each in entries]
        found += [("key", f"a receipt for it: {problem}") for each in self._receipts[place]
                  if self._early and (problem := early.misdated(each, self._excerpt.roster, entries))]
        for kind, detail in (each for each in found if each[1]):
            new = Finding(place.device, place.boot, bool(place.stream), place.seq, place.seq, None, ALL_TIME, kind,
                          detail)
            last = self.key_findings[-1] if self.key_findings else None
            if (last and last._replace(first=place.seq, last=place.seq) == new and place.seq <= last.last + 1
                    and last.first // BLOCK_PLACES == place.seq // BLOCK_PLACES):
                new = self.key_findings.pop()._replace(last=place.seq)
            self.key_findings.append(new)

    def _take_note(self, key: bytes, note: Note) -> None:
        """Anybody can sign a note, so it counts only as far as the root bears it out."""
        device = note.issuer.device
        require(int.from_bytes(key[1:5], "big") == device, f"a note on device {device} is misplaced")
        for place, index, item, needs_cover in note.origins:
            require(self._early or not needs_cover or needs_cover in self._covered,
                    f"a note on device {device} has a landmark that a thief may have made")
            require(item in self._excerpt.proven[device], f"a note on device {device} has a landmark that is not "
                                                          "under the root")
            require(place.stream or self._judgement(place, index).keys().isdisjoint(DOUBTS),
                    f"a note on device {device} has a landmark that is in doubt")
        self.notes[note.issuer].append(note)

    def _is_unbroken(self, note: Note) -> bool:
        if self._excerpt.manifest.version == 1:
            return all(span and not self._flags.doubts_counter_within(note.issuer.device, span)
                       for span in spans_relied_on(note, self._excerpt.roster))
        readings = [*note.span, *(each.counter for each in note.landmarks)]
        stretch = self._excerpt.manifest.stretch(note.issuer, min(readings))
        return bool(stretch and max(readings) <= stretch.latest)

    def _is_timeless(self, answer: Answer) -> bool:
        """As the manifest counts."""
        manifest = self._excerpt.manifest
        return not (answer.rough if manifest.version == 1 else answer.true_interval if manifest.astray else answer.date)

    def _judgement(self, place: Place, index: int) -> dict[str, str]:
        """Of each kind of finding that names the stamp, the last."""
        named = sorted((each.first, each.stamp is not None, each.detail, each.kind)
                       for each in self._findings[place.device, place.boot]
                       if each.covers(place.device, place.boot, place.seq) and each.stamp in (None, index))
        details = {kind: detail for _, _, detail, kind in named}
        return {kind: details[kind] for kind in (*DOUBTS, "accused", "unwitnessed") if kind in details}

    def _narrow(self, issuer: Start, stamp: Stamp) -> tuple[Answer, list[Note]]:
        answer, applied = stamp.answer, []
        for note in self.notes.get(issuer, []):
            if narrowed := apply_note(note, issuer, stamp, answer, self._excerpt.roster):
                answer = narrowed
                applied.append(note)
        return answer, applied

    def _hindsight(self, issuer: Start, stamp: Stamp) -> Hindsight | None:
        found = (clock.at(stamp.counter) for note, clock in self._clocks.get(issuer, []) if covers(note, issuer, stamp))
        return min(filter(None, found), default=None)

    def _seam_of(self, entry: Entry, stamp: Stamp) -> list[bytes] | None:
        seam = [part for part in stamp.parts if part[:1] == bytes([SEAM])]
        bridged = self._version > 4 and entry.binding and entry.binding.calendar == BATTERY
        return None if bridged and not (seam or stamp.answer.interval) else seam

    def _heeded(self, place: Place, entry: Entry) -> list[Receipt]:
        if not self._early:
            return self._receipts[place]
        return [each for each in self._receipts[place] if not early.misdated(each, self._excerpt.roster, [entry])
                and ((place.device, each.said.holder) not in self._excerpt.manifest.unheeded
                     or _only_dates(each, entry))]

    def _take_stamps(self, place: Place, entry: Entry) -> None:
        roster, manifest = self._excerpt.roster, self._excerpt.manifest
        successors = self._entries.get(place._replace(seq=place.seq + 1), [])
        hashes = {other.hash for other in self._entries[place]}
        forked = len(hashes) > 1 or any(after.prev not in hashes for after in successors[:1])
        survey = early.AnyTwo(roster, roster, roster.version) if self._early else survey_for(entry, roster)
        forked &= self._early or not survey.is_revoked(place.device)
        if forked:
            self.faults.append(f"device {place.device} signed different entries for place {place.seq}")
        receipts, now = self._heeded(place, entry), number_now(entry, roster)
        for index, stamp in enumerate(entry.stamps):
            own = StampId(place.device, place.boot, place.seq, index)
            name, tries = str(own), self._tries.get(own, Tries(own, [], ""))
            try:
                require_unrefuted(check_stamp(entry, stamp, roster, [])[0])
            except Refused as why:
                self.faults.append(f"{name}: {why}")
                continue
            neighbours, _ = check_stamp(entry, stamp, roster, receipts, survey, self._version < 5)
            against = neighbours.contradicting
            denied = len(against) > 1 or any(each.said.holder in against - self._flags.accused for each in receipts)
            try:
                require_unrefuted(neighbours)
            except Refused as why:
                self.faults.append(f"{name}: {why}")
            if self._version > 3 and now not in (self._excerpt.devices or [now]):
                continue
            if tries.first != own:
                self.timeless[place.device] -= self._is_timeless(stamp.answer)
                continue
            named = self._judgement(place, index)
            doubt = (forked or denied or not named.keys().isdisjoint(DOUBTS)
                     or bool(self._disowned[entry.hash])
                     or self._flags.convicted(place.device, Occasion(stated_by(entry), survey)))
            cautions = [*(f"{kind}: {detail}" for kind, detail in named.items()), self._disowned[entry.hash],
                        self._key_cautions[entry.hash], retry_caution(stamp)]
            answer, notes = self._narrow(entry.issuer, stamp)
            guess = None if answer.rough else estimate(self.notes.get(entry.issuer, []), entry.issuer, stamp, roster)
            if guess:
                cautions.append("its time is not proven: by its issuer's counter, which nobody watched then, it was "
                                f"between {' and '.join(show_time(each, 'UTC', False) for each in guess)}")
            issuer = issuer_of(entry, roster)
            likely = answer._replace(interval=guess or answer.interval)
            if self._version > 2:
                cautions.append(issuer.place_caution(entry.roster_version, likely, self._version))
            date = likely.date if self._version > 2 else stamp.answer.date
            selected = any(map(self._excerpt.in_span, (answer.rough, answer.true_interval, guess)))
            if self._is_timeless(stamp.answer) and (selected or not self._is_timeless(answer)):
                self.timeless[place.device] -= 1
            if selected and now in (self._excerpt.devices or [now]):
                moment = moment_of(stamp, answer)
                span = early.span(neighbours) if self._early else neighbours.bounds()
                doubt |= bool(tries.caution)
                may_lack_flags = self._version > 7 and not doubt and self._lost_flags.may_bear_on(entry)
                self.events.append(Event(
                    entry.issuer, place.seq, index, stamp, answer, moment, notes, doubt or may_lack_flags,
                    "; ".join(filter(None, [*cautions, tries.caution, FLAG_MAY_BE_LOST * may_lack_flags])),
                    issuer.place(entry.roster_version, date and date.earliest, self._version),
                    len(neighbours.vouching), neighbours.vouched, neighbours.most_backdated(),
                    moment._replace(scales=span if neighbours.vouched else (None, None, None)),
                    manifest.stretch(entry.issuer, stamp.counter) if self._version > 2 else ANY_READING,
                    manifest.is_rewound(entry.issuer, stamp.counter), guess,
                    issuer.name_since(entry.roster_version) if self._version > 4 else issuer.name, now, tries.others,
                    self._seam_of(entry, stamp), self._hindsight(entry.issuer, stamp) if answer.rough else None))
