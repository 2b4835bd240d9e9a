"""Reads what one journal holds against other devices, and when it had them under its eyes."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

from .entry import Entry
from .evidence import Evidence, open_evidence
from .parts import Bearing
from .record import history_of
from .roster import VEHICLE, Roster
from .trails import ROUND, Moment, Tag, sightings_in, tag_of
from .when import Course, When, bounded, joined, when_of
from .wire import SECOND, Bounds, Reader, Refused

ACCUSATION = 1
BAD_CLOCK, BAD_FEED, FLAGS = 5, 7, range(5, 9)
FLAG_DELAY = 60 * SECOND
FLAGS_AT_ONCE, FLAG_EVERY = 8, 300 * SECOND
MOST_IN_A_MINUTE = 64


class Accusation(NamedTuple):
    accused: int
    verdict: int
    cleared: bool
    at: int
    """The accuser's counter."""
    when: Bounds | None


def accusations_in(entry: Entry) -> Iterator[Accusation]:
    for reader in (Reader(body) for kind, body in entry.notes if kind == ACCUSATION):
        with suppress(Refused):
            accused, verdict, cleared, at, _ = reader.u(32), reader.u(8), reader.v(1), reader.i64(), reader.i64()
            yield Accusation(accused, verdict, bool(cleared), bounded(at),
                             Bounds(reader.i64(), reader.i64()) if reader.v(1) else None)


@dataclass
class Spell:
    accuser: int
    accused: int
    verdict: int
    began: When
    during: When
    raised: int
    """These three are readings of the accuser's counter."""
    cleared: int | None = None
    mute_until: int = 0
    heard: set[Tag] = field(default_factory=set)
    """The starts of the accused to which its accuser had links at about that time."""
    at_end: bool = False
    """It lasts into the last minute of its accuser's journal."""
    is_one_of_many: bool = False


class JournalSpells:
    """An excerpt has too few trails to date a spell, so there only the spell's own entries do."""

    def __init__(self, roster: Roster, excerpted: bool) -> None:
        self._roster, self._excerpted = roster, excerpted
        self._course, self._last = Course(), 0
        self._spells: list[Spell] = []
        self._open: dict[int, Spell] = {}
        self._paid_at: dict[int, int] = {}
        self._accused_at: dict[int, list[int]] = defaultdict(list)
        self._unheard: dict[int, list[Spell]] = defaultdict(list)
        self._last_heard: dict[int, Tag] = {}

    def take(self, entry: Entry) -> None:
        """Takes the journal's entries in order."""
        for moment, _, links in sightings_in(entry):
            self._last = moment.counter
            if not self._excerpted:
                self._course.add(moment.counter, when_of(moment))
            for tag in links:
                self._last_heard[tag[0]] = tag
                for spell in self._unheard.pop(tag[0], []):
                    spell.heard.add(tag)
                if tag[0] in self._open:
                    self._open[tag[0]].heard.add(tag)
        for each in accusations_in(entry):
            self._take_accusation(entry, each)

    def _take_accusation(self, entry: Entry, said: Accusation) -> None:
        when = when_of(Moment(said.at, min(entry.era_names.items()), 0, (said.when, None, None)))
        self._last = said.at
        self._course.add(said.at, when, exact=True)
        if said.cleared:
            if spell := self._open.pop(said.accused, None):
                spell.cleared, spell.during = said.at, joined(spell.during, when)
            return
        self._accused_at[said.accused].append(said.at)
        credit, paid_at = (FLAGS_AT_ONCE - 1) * FLAG_EVERY, self._paid_at.get(said.accused, said.at)
        self._paid_at[said.accused] = max(paid_at, said.at) + FLAG_EVERY if paid_at - said.at <= credit else paid_at
        if said.verdict not in FLAGS:
            return
        if said.accused not in self._open:
            spell = self._open[said.accused] = Spell(entry.issuer.device, said.accused, said.verdict, when, when,
                                                     said.at)
            if said.accused == entry.issuer.device:
                self._last_heard[said.accused] = tag_of(entry.issuer)
            spell.heard.update(filter(None, [self._last_heard.get(said.accused)]))
            self._spells.append(spell)
            self._unheard[said.accused].append(spell)
        self._open[said.accused].mute_until = self._paid_at[said.accused] - credit

    def end_by_stamps(self, entries: Iterable[Entry]) -> None:
        """A device relies on no neighbour that it has flagged, so such a stamp of its start ends an open spell."""
        quiet_from = {device: max(self._accused_at[device]) + FLAG_DELAY for device in self._open
                      if len(self._accused_at[device]) < FLAGS_AT_ONCE}
        for entry in entries:
            for stamp in entry.stamps if quiet_from else ():
                with suppress(Refused):
                    evidence = open_evidence(stamp.parts, entry.issuer, history_of(entry, self._roster),
                                             entry.roster_version)
                    parts = evidence.parts.values() if isinstance(evidence, Evidence) else ()
                    for bearing in (each for each in parts if isinstance(each, Bearing)):
                        for device in bearing.relied_on & quiet_from.keys():
                            if bearing.at > quiet_from[device]:
                                self._open.pop(device).cleared = bearing.at
                                del quiet_from[device]

    def _mark_those_among_many(self) -> None:
        """In a minute, a sound device can flag only twice as many fixed neighbours as may be faulty."""
        devices = self._roster.devices
        for number, first in enumerate(self._spells):
            minute = []
            for each in self._spells[number:number + MOST_IN_A_MINUTE]:
                if not 0 <= each.raised - first.raised < FLAG_DELAY - SECOND:
                    break
                if (each.verdict == BAD_CLOCK and each.accused != each.accuser and each.accused < len(devices)
                        and not devices[each.accused].flags & VEHICLE):
                    minute.append(each)
            if len({each.accused for each in minute}) > 2 * max(self._roster.terms.tolerated_faults, 1):
                for each in minute:
                    each.is_one_of_many = True

    def finish(self) -> list[Spell]:
        self._mark_those_among_many()
        for spell in self._spells:
            spell.at_end = spell.cleared is None or spell.cleared + FLAG_DELAY >= self._last
            if not self._excerpted:
                last = max(self._last + ROUND if spell.cleared is None else spell.cleared, spell.mute_until)
                spell.began = joined(spell.began, self._course.over(spell.raised, spell.raised))
                spell.during = joined(spell.during, self._course.over(*sorted((spell.raised, last))))
        return self._spells


class Vigil(NamedTuple):
    """A run of trails that all have a link to one start, with no entry of the journal missing in between."""

    watcher: int
    watched: Tag
    first: When
    last: When

    def spans(self, moment: When) -> bool:
        """Whether it began before the moment, and lasted a minute past it."""
        return any(self.first[scale].latest <= moment[scale].earliest
                   and moment[scale].latest + FLAG_DELAY <= self.last[scale].earliest
                   for scale in moment.keys() & self.first.keys() & self.last.keys())

    def last_between(self, start: When, end: When) -> When:
        """The latest moment that it spans, on the scales that put it between the two."""
        return {scale: Bounds(at, at) for scale in self.last.keys() & start.keys() & end.keys()
                if start[scale].latest <= (at := self.last[scale].earliest - FLAG_DELAY) <= end[scale].earliest}


def vigils_in(journal: list[Entry]) -> Iterator[Vigil]:
    began: dict[Tag, When] = {}
    following, reading = 0, 0
    last: When = {}

    def end_all_but(links: list[Tag]) -> list[Vigil]:
        return [Vigil(journal[0].issuer.device, tag, began.pop(tag), last) for tag in list(began) if tag not in links]

    for entry in journal:
        if entry.seq != following:
            yield from end_all_but([])
        following = entry.seq + 1
        for moment, _, links in sightings_in(entry):
            # A watcher that skips a trail may have been paused.
            yield from end_all_but(links if moment.counter - reading <= 2 * ROUND else [])
            reading, last = moment.counter, when_of(moment)
            for tag in links:
                began[tag] = last | began.get(tag, {})
    yield from end_all_but([])
