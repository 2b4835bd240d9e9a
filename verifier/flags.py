"""When each device stood accused, and what that counts for: "Findings" in docs/formats-inquiry.md."""

from collections import defaultdict
from collections.abc import Container, Mapping
from typing import NamedTuple

from .entry import Entry
from .notes import moment_of
from .roster import Roster
from .spells import BAD_FEED, FLAG_DELAY, JournalSpells, Spell, Vigil, accusations_in, vigils_in
from .survey import Survey
from .trails import ROUND, Tag, sightings_in, tag_of
from .when import Course, When, era_of, is_dated, joined, meet, overlap, when_of
from .wire import Bounds, Start

Logs = Mapping[tuple[Start, int], list[Entry]]
"""Soundly signed and named entries in order, by their start and stream."""


class Occasion(NamedTuple):
    """When a device did something."""

    stated: When
    survey: Survey | None = None
    """If none, the newest."""
    start: Start | None = None
    carried: When = {}
    """By its counter from its other answers, which counts only where `stated` shares no scale with a spell."""
    opens: bool = True
    """Whether it may be in the first minute of that start, and in the last."""
    closes: bool = True


def stated_by(entry: Entry) -> When:
    return joined(*(when_of(moment_of(stamp, stamp.answer)) for stamp in entry.stamps))


def occasion_in(course: Course, start: Start, readings: Bounds, stated: When) -> Occasion:
    whole, ends = course.extent, FLAG_DELAY + ROUND
    return Occasion(stated, None, start, course.over(*readings), not whole or readings.earliest < whole.earliest + ends,
                    not whole or readings.latest > whole.latest - ends)


class Charge(NamedTuple):
    accusers: list[int]
    casts_doubt: bool


class FlagBook:
    def __init__(self, logs: Logs, roster: Roster, *, excerpted: bool, disowned: Container[bytes] = (),
                 unheeded: Container[tuple[int, int]] = (), aftermath: int = FLAG_DELAY) -> None:
        """`disowned` has the hashes of entries that a thief may have made. A spell lasts `aftermath` longer."""
        self._roster, self._excerpted, self._aftermath = roster, excerpted, aftermath
        self._spells: dict[int, list[Spell]] = defaultdict(list)
        self._vigils: dict[int, list[Vigil]] = defaultdict(list)
        self._hearers: dict[Tag, set[int]] = defaultdict(set)
        journals = {start: entries for (start, stream), entries in logs.items() if stream}
        for start, entries in journals.items():
            if not any(any(accusations_in(entry)) for entry in entries):
                continue
            spells = JournalSpells(roster, excerpted)
            for entry in entries:
                spells.take(entry)
            spells.end_by_stamps([] if excerpted else logs.get((start, 0), []))
            for spell in spells.finish():
                if (spell.accused, start.device) not in unheeded:
                    self._spells[spell.accused].append(spell)
        self.accused = set(self._spells)
        for start, entries in journals.items() if self.accused and not excerpted else ():
            for tag in {tag for entry in entries for each in sightings_in(entry) for tag in each.links}:
                self._hearers[tag] |= {start.device} - {tag[0]}
            for vigil in vigils_in([entry for entry in entries if entry.hash not in disowned]):
                if vigil.watched[0] in self.accused - {vigil.watcher}:
                    self._vigils[vigil.watched[0]].append(vigil)

    def _may_meet(self, spell: Spell, occasion: Occasion) -> bool:
        """With no scale in common, it may be against any moment of a start that its accuser heard."""
        if (met := meet(occasion.stated, spell.during, FLAG_DELAY, self._aftermath)) is not None or self._excerpted:
            return bool(met)
        if (met := meet(occasion.carried, spell.during, FLAG_DELAY, self._aftermath)) is not None or not occasion.start:
            return bool(met)
        own, theirs = era_of(occasion.carried), era_of(spell.during)
        if own is not None and theirs is not None and own != theirs:
            if not (occasion.closes if own < theirs else occasion.opens):
                return False
            if own == theirs + 1 and spell.at_end:
                return True
        if spell.heard:
            return tag_of(occasion.start) in spell.heard
        return not is_dated(occasion.stated) and not is_dated(occasion.carried)

    def _against(self, accused: int, occasion: Occasion) -> list[Spell]:
        """Of two devices that had one number, an accuser means the one that it heard."""
        has_twin = occasion.start and len(self._roster.holders(accused)) > 1
        hearers = self._hearers.get(tag_of(occasion.start)) if occasion.start and has_twin else None

        def means_its_twin(spell: Spell) -> bool:
            if not (hearers and spell.heard):
                return False
            theirs = self._hearers.get(min(spell.heard)) if spell.accuser == accused else {spell.accuser}
            return bool(theirs and theirs.isdisjoint(hearers))

        return [spell for spell in self._spells.get(accused, ())
                if not means_its_twin(spell) and self._may_meet(spell, occasion)]

    def _accusers(self, accused: int, occasion: Occasion) -> set[int]:
        return {spell.accuser for spell in self._against(accused, occasion)}

    def _survey_at(self, occasion: Occasion) -> Survey:
        return occasion.survey or Survey(self._roster, self._roster, self._roster.version)

    def convicted(self, device: int, occasion: Occasion) -> bool:
        """More devices accused it than can have been lying."""
        accusers, survey = self._accusers(device, occasion), self._survey_at(occasion)
        return len(accusers) > self._roster.terms.tolerated_faults and (
            len(accusers) == 1 or not survey.links(device) or survey.has_pair(accusers))

    def is_discredited(self, device: int, occasion: Occasion) -> bool:
        """Two neighbours are never faulty at once, so its word against another counts for nothing."""
        return self.convicted(device, occasion) and len(self._roster.holders(device)) == 1

    def _is_outweighed(self, spell: Spell, occasion: Occasion) -> bool:
        """Were the accused faulty, a neighbour that watched it would soon have accused it too."""
        accused, survey, accusers = spell.accused, self._survey_at(occasion), self._accusers(spell.accused, occasion)

        def clears(vigil: Vigil, when: When) -> bool:
            moment = Occasion(when, occasion.survey)
            return (vigil.spans(when) and not self.convicted(accused, moment)
                    and vigil.watcher not in self._accusers(accused, moment))

        return spell.accuser != accused and any(
            vigil.watcher not in accusers and (not survey.links(accused) or survey.is_pair(accused, vigil.watcher))
            and (clears(vigil, occasion.stated) or clears(vigil, vigil.last_between(spell.began, occasion.stated)))
            for vigil in self._vigils.get(accused, ()))

    def case_against(self, accused: int, occasion: Occasion) -> Charge | None:
        """None if nobody accused it then but accusers that were themselves convicted."""
        proven = self.convicted(accused, occasion)
        spells = [spell for spell in self._against(accused, occasion)
                  if proven or not self.is_discredited(spell.accuser, Occasion(spell.began, occasion.survey))]
        if not spells:
            return None
        is_weak = not proven and (all(each.is_one_of_many for each in spells)
                                  or all(self._is_outweighed(each, occasion) for each in spells))
        return Charge(sorted({spell.accuser for spell in spells}), not is_weak)

    def doubts_counter(self, device: int, occasion: Occasion) -> bool:
        return any(spell.verdict != BAD_FEED for spell in self._against(device, occasion))

    def doubts_counter_within(self, device: int, span: Bounds) -> bool:
        """On any clock, for a root of version 1, which knows of no unbroken stretch."""
        return any(overlap(bounds, span) for spell in self._spells.get(device, ()) if spell.verdict != BAD_FEED
                   for bounds in spell.during.values())
