"""What an archive, an excerpt or a device's folder holds against a stamp: "Findings" in docs/formats-inquiry.md."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from functools import cache, partial
from itertools import permutations
from typing import NamedTuple

from .counters import Stretches
from .covers import covered_in, place_of
from .entry import Entry, Stamp, read_entry, read_envelope
from .excerpt import Excerpt
from .flags import FlagBook, Occasion, occasion_in, stated_by
from .manifest import DOUBTS, FAULTS
from .names import named
from .notes import moment_of
from .order import between
from .receipts import Place, Receipt, read_receipt, signing_key
from .record import Verified, check_entry, disowned, history_of, is_sound, issuer_of, number_now, survey_for
from .roster import Roster
from .spells import FLAG_DELAY
from .store import Store
from .trails import Moment, sightings_in, trails_in
from .tries import StampId, choose, fold, keys_in, nearest_stamp
from .when import Course, in_range, joined, when_of
from .wire import MAX_COUNTER, SECOND, Bounds, Refused, Start

ALLOWED_DELAY = 160 * SECOND
FIRST_ENTRIES = 256


class Objection(NamedTuple):
    kind: str
    detail: str


class _Mark(NamedTuple):
    time: int
    issuer: int
    key: bytes


class Judge:
    def __init__(self, stores: list[Store], roster: Roster) -> None:
        self._roster = roster
        self._manifest = next((Excerpt(each).manifest for each in stores if b"S" in each.rows), None)
        self.covered = {digest for store in stores for digest in covered_in(store, roster)}
        self._entries: dict[Place, list[Entry]] = defaultdict(list)
        self._logs: dict[tuple[Start, int], list[Entry]] = defaultdict(list)
        self._receipts: dict[Place, list[Receipt]] = defaultdict(list)
        self._signers: dict[bytes, bytes] = {}
        self._disowned: set[bytes] = set()
        for place, receipt in {each for store in stores for each in store.receipts}:
            self._receipts[place].append(read_receipt(receipt))
        for _, record in sorted({each for store in stores for each in store.records}):
            with suppress(Refused):
                self._take(*read_envelope(record)[2:])
        self._flags = FlagBook(self._logs, roster, excerpted=bool(self._manifest), disowned=self._disowned,
                               unheeded=self._manifest.unheeded if self._manifest else ())
        self.knows_of_flags = any(stream for _, stream in self._logs)
        self._course, self._stretches = cache(self._find_course), cache(self._find_stretches)
        self._found: dict[tuple[Place, int | None], list[Objection]] = defaultdict(list)
        for (start, stream), entries in self._logs.items():
            self._check_heads(entries)
            if not stream:
                self._check_links(entries)
                self._check_admissions(entries)
                self._check_order(start, entries)
        self._check_overlaps()
        nearest = cache(partial(nearest_stamp, self._entries, roster, self._is_sound))
        self._tries = fold(((issuer_of(entry, roster).keys[0].public, entry, index, key)
                            for entry, *_ in self._entries.values()
                            for index, key in keys_in(entry) if self._is_sound(entry, index)),
                           partial(choose, nearest=nearest))

    def _take(self, payload: bytes, signature: bytes) -> None:
        entry = read_entry(payload)
        key = check_entry(entry, payload, signature, self._roster)
        if entry.hash in self._signers:
            return
        self._signers[entry.hash] = key.public
        if disowned(entry, key, self._roster, self.covered):
            self._disowned.add(entry.hash)
        entry = named(entry, history_of(entry, self._roster))
        self._entries[place_of(entry)].append(entry)
        self._logs[entry.issuer, entry.stream].append(entry)

    def _is_sound(self, entry: Entry, index: int) -> bool:
        return entry.hash not in self._disowned and is_sound(entry, index, self._roster)

    def _log(self, start: Start, stream: int) -> list[Entry]:
        return self._logs.get((start, stream), [])

    def _find_course(self, start: Start) -> Course:
        course = Course()
        course.add_milestones(moment_of(stamp, stamp.answer) for entry in self._log(start, 0) for stamp in entry.stamps
                              if abs(stamp.counter) <= MAX_COUNTER)
        course.add_milestones(each for entry in self._log(start, 1) for each in trails_in(entry))
        return course

    def _find_stretches(self, start: Start) -> Stretches:
        def is_accused(moment: Moment) -> bool:
            return start.device in self._flags.accused and self._flags.doubts_counter(start.device, occasion_in(
                self._course(start), start, Bounds(moment.counter, moment.counter), when_of(moment)))

        stamped = [entry for entry in self._log(start, 0) if entry.stamps]
        linked = min((entry.stamps[0].counter + each.said.age for entry in stamped if entry.seq < FIRST_ENTRIES
                      for each in self._receipts[place_of(entry)] if each.said.age is not None and each.said.age >= 0),
                     default=MAX_COUNTER)
        firsts = (entries[0] for (other, stream), entries in self._logs.items()
                  if stream and other.device == start.device and other != start and entries[0].seq == 0)
        return Stretches((each for entry in self._log(start, 1) for each in sightings_in(entry)),
                         (stamp for entry in stamped for stamp in entry.stamps),
                         (each for entry in firsts for each in sightings_in(entry, start.boot)),
                         is_accused, linked, self._roster.terms)

    def _stretch(self, start: Start, reading: int) -> Bounds | None:
        return self._manifest.stretch(start, reading) if self._manifest else self._stretches(start).around(reading)

    def _second_history(self, place: Place, kind: str, detail: str) -> None:
        """A thief can sign one, and only what the authority covers stands anyway."""
        if not any(self._roster.devices[number_now(each, self._roster)].revoked for each in self._entries[place]):
            self._found[place, None].append(Objection(kind, detail))

    def _check_heads(self, entries: list[Entry]) -> None:
        for entry in entries:
            for boot, size, digest in entry.follows:
                place = Place(entry.issuer.device, boot, 0, size - 1)
                if place in self._entries and all(each.hash != digest for each in self._entries[place]):
                    self._second_history(place, "rewritten", "its issuer's next log names something else in this place")

    def _check_links(self, entries: list[Entry]) -> None:
        for place in dict.fromkeys(map(place_of, entries)):
            held, following = self._entries[place], self._entries.get(place._replace(seq=place.seq + 1))
            if len(held) > 1:
                self._second_history(place, "fork", "its issuer signed more than one entry for this place")
            if following and all(each.hash != following[0].prev for each in held):
                self._second_history(place, "rewritten", "the next entry links to something else in this place")

    def _check_admissions(self, entries: list[Entry]) -> None:
        recent: list[Entry] = []
        for entry in (each for each in entries if each.stamps):
            recent.append(entry)
            while entry.stamps[-1].counter - recent[0].stamps[-1].counter > FLAG_DELAY:
                del recent[0]
            if any(stamp.own_clock_fault for stamp in entry.stamps):
                for each in recent:
                    self._found[place_of(each), None].append(
                        Objection("flagged", "its device found its own clock at fault, then or within a minute"))
                recent = []

    def _is_backdated(self, start: Start, stamp: Stamp, newest: Stamp) -> bool:
        if stamp.before_history and not stamp.answer.rough or newest.counter - stamp.counter <= ALLOWED_DELAY:
            return False
        stretch, gap = self._stretch(start, stamp.counter), between(*(moment_of(each, each.answer)
                                                                      for each in (stamp, newest)))
        return bool(stretch and newest.counter <= stretch.latest) and (not gap or gap.latest > ALLOWED_DELAY)

    def _check_order(self, start: Start, entries: list[Entry]) -> None:
        newest = None
        for place in dict.fromkeys(map(place_of, entries)):
            entry, earlier = self._entries[place][0], self._entries.get(place._replace(seq=place.seq - 1), [])
            newest = before = newest if any(each.hash == entry.prev for each in earlier) else None
            for index, stamp in enumerate(entry.stamps):
                if before and self._is_backdated(start, stamp, before):
                    self._found[place, index].append(Objection("backdated", "it follows an entry whose event is later"))
                if not newest or stamp.counter > newest.counter or stamp.own_clock_fault:
                    newest = stamp

    def _running(self, start: Start) -> tuple[tuple[int, bytes], _Mark, _Mark] | None:
        """Its era, and by when and until when it surely ran. A device may give a false time just after a fault."""
        def is_settled(reading: int) -> bool:
            stretch = self._stretch(start, reading)
            return bool(stretch and (stretch.latest - stretch.earliest >= FLAG_DELAY
                                     or not self._manifest and stretch == self._stretches(start).unbroken[0]))

        era, ends, beginnings = None, [], []
        for entry in (*self._log(start, 0), *self._log(start, 1)):
            signer = number_now(entry, self._roster), self._signers[entry.hash]
            for moment in (*(moment_of(each, each.answer) for each in entry.stamps), *trails_in(entry)):
                if (mesh := moment.scales[0]) and in_range(mesh) and moment.counter >= 0 and is_settled(moment.counter):
                    era = moment.era
                    ends.append(_Mark(mesh.latest, *signer))
                    beginnings.append(_Mark(mesh.earliest, *signer))
        return (era, min(ends), max(beginnings)) if era else None

    def _check_overlaps(self) -> None:
        starts: dict[int, set[Start]] = defaultdict(set)
        for start, _ in self._logs:
            starts[start.device].add(start)
        for device, its in ((device, its) for device, its in starts.items() if len(its) > 1):
            covered = {each.boot for each in self._roster.devices[device].covers}
            running = {start: found for start in its if (found := self._running(start))
                       and (start.boot in covered or not self._roster.devices[found[1].issuer].revoked)}
            for (start, (era, by, until)), (other, (its_era, its_by, its_until)) in permutations(running.items(), 2):
                if (era == its_era and by.issuer == its_until.issuer and its_by.issuer == until.issuer
                        and by.time < its_until.time and its_by.time < until.time
                        and {by.key, until.key} & {its_by.key, its_until.key}):
                    for entry in self._log(start, 0):
                        self._found[place_of(entry), None].append(
                            Objection("overlap", f"it ran at the same time as start {other.boot:016x}"))

    def _accusations(self, entry: Entry) -> Iterator[Objection]:
        start, place = entry.issuer, place_of(entry)
        if start.device not in self._flags.accused:
            return
        readings = [stamp.counter for stamp in entry.stamps]
        occasion = occasion_in(Course() if self._manifest else self._course(start), start,
                               Bounds(min(readings), max(readings)), stated_by(entry))
        # A faulty issuer's own time may be far out, so the first receipt dates the entry too.
        first = min((each.said for each in self._receipts[place] if each.said.held and each.hash == entry.hash),
                    key=lambda said: (said.held and said.held.latest, said.holder), default=None)
        held = when_of(Moment(0, (first.era, entry.era_names.get(first.era, b"")), 0,
                              (first.held, None, None))) if first else {}
        occasion = occasion._replace(stated=joined(occasion.stated or occasion.carried, held),
                                     survey=survey_for(entry, self._roster))
        charge = self._flags.case_against(start.device, occasion)
        if charge and (not self._manifest or self._flags.convicted(start.device, occasion)):
            yield Objection("flagged" if charge.casts_doubt else "accused",
                            f"its device was accused, then or within a minute, by devices {charge.accusers}")

    def _is_disputed(self, entry: Entry, verified: Verified) -> bool:
        """The word of one holder that was itself convicted counts for nothing, unless it was given another entry."""
        against = verified.neighbours.contradicting
        receipts = [each for each in self._receipts[place_of(entry)]
                    if each.said.holder in against and signing_key(each, self._roster)]
        if len(holders := {each.said.holder for each in receipts}) != 1 or receipts[0].hash != entry.hash:
            return bool(holders)
        [witness] = holders
        return not (self._manifest and witness in self._flags.accused or self._flags.is_discredited(
            witness, Occasion(stated_by(entry), survey_for(entry, self._roster))))

    def on(self, verified: Verified, record: bytes) -> Verified:
        """Raises Refused if the store proves that its issuer was at fault over it."""
        entry = read_entry(read_envelope(record)[2])
        entry = named(entry, history_of(entry, self._roster))
        place, index = place_of(entry), int(verified.id.rpartition("-")[2])
        found = [*self._found.get((place, None), ()), *self._found.get((place, index), ()), *self._accusations(entry)]
        found += [Objection(each.kind, each.detail) for each in (self._manifest.findings if self._manifest else ())
                  if each.kind in DOUBTS and each.covers(*entry.issuer, entry.seq) and each.stamp in (None, index)]
        if (tries := self._tries.get(StampId(*entry.issuer, entry.seq, index))) and tries.caution:
            found.append(Objection("disputed", tries.caution))
        details = [f"{kind}: {detail}" for kind, detail in dict(found).items()]
        if any(each.kind in FAULTS for each in found):
            raise Refused("; ".join(details))
        return verified._replace(caution="; ".join(filter(None, [verified.caution, *details])) or None,
                                 in_doubt=entry.hash in self._disowned or self._is_disputed(entry, verified)
                                 or any(each.kind in DOUBTS for each in found))
