"""Narrows stamps by notes: "A note" in docs/formats-archive.md."""

from collections.abc import Iterator
from hashlib import sha256
from itertools import pairwise
from typing import NamedTuple

from .answer import SYNCHRONIZED, Answer
from .carry import LOWER, UPPER, Freedom, Point, Sample, drift, freedom, widening_ppb
from .entry import Entry, Stamp, choose_stamp, read_entry, read_envelope, write_record
from .hindsight import Knot, Passage
from .receipts import Place
from .names import named
from .record import check_entry, check_stamp, history_of
from .roster import Roster
from .spells import FLAG_DELAY
from .trails import MAX_TIME, ROUND, Moment, trails_in
from .wire import SECOND, Bounds, Reader, Start, require, signed_by

LATER_TRAIL = b"\1"
UNWATCHED, HAS_EXCESS = 1, 2
FIRST_LABEL, LABEL, HINDSIGHT_LABEL = b"meshtime note 1\n", b"meshtime note 2\n", b"meshtime note 3\n"
MAX_KNOTS, LONGEST_LEG, MAX_SLACK = 32, 3600 * SECOND, 1000 * SECOND


class Origin(NamedTuple):
    """The entry that a landmark was taken from."""

    place: Place
    stamp: int
    item: bytes
    needs_cover: bytes | None
    """Its digest in an archive's tree."""


class Note(NamedTuple):
    issuer: Start
    span: Bounds
    landmarks: list[Moment]
    origins: list[Origin]
    unwatched: bool
    """Nobody watched the counter from landmark to stamp, so it only gives an estimate."""
    excess: int
    """How far outside its rating the counter's rate may have been, in ppb."""
    allows_for_steps: bool
    passage: Passage | None
    """A note that has this narrows no interval, and gives hindsight time."""


def moment_of(stamp: Stamp, answer: Answer) -> Moment:
    return Moment(stamp.counter, (stamp.era, stamp.era_name), answer.group,
                  (answer.interval, answer.group_interval, answer.true_interval))


def _open_origin(record: bytes, issuer: Start, roster: Roster) -> tuple[Entry, Origin]:
    _, _, payload, signature = read_envelope(record)
    entry = read_entry(payload)
    require(entry.issuer == issuer, "a note's landmark is from another device or another start")
    revoked = roster.owner(issuer.device, check_entry(entry, payload, signature, roster)).revoked
    entry = named(entry, history_of(entry, roster))
    return entry, Origin(Place(*issuer, entry.stream, entry.seq), 0,
                         sha256(b"E" + write_record(payload, signature, 0)).digest(), entry.hash if revoked else None)


def _open_landmark(data: bytes, issuer: Start, roster: Roster) -> tuple[Moment, Origin]:
    reader = Reader(data[1:])
    trail, record = (reader.v(), reader.take(reader.left())) if data[:1] == LATER_TRAIL else (0, data)
    entry, origin = _open_origin(record, issuer, roster)
    if not entry.stamps:
        trails = trails_in(entry)
        require(trail < len(trails), "a note's landmark holds neither a stamp nor a trail")
        return trails[trail], origin
    name, stamp = choose_stamp(entry, read_envelope(record)[1])
    check_stamp(entry, stamp, roster, [])
    return moment_of(stamp, stamp.answer), origin._replace(stamp=int(name.rpartition("-")[2]))


def _read_knots(reader: Reader) -> tuple[list[Knot], list[int]]:
    knots: list[Knot] = []
    slacks = []
    for _ in range(reader.v(MAX_KNOTS)):
        knots.append(Knot(reader.u(128), reader.v(MAX_TIME // ROUND) * ROUND))
        if len(knots) > 1:
            slacks.append(reader.v(MAX_SLACK))
            require(0 < knots[-1].time - knots[-2].time <= LONGEST_LEG, "a note's knots are out of order")
    require(slacks, "a note has fewer than two knots")
    return knots, slacks


def _at_knots(entries: list[Entry], knots: list[Knot], roster: Roster) -> tuple[list[Moment], list[Bounds | None]]:
    """The first trail at each knot, and the counter there."""
    require(not any(entry.stamps for entry in entries), "a note's landmark at a knot is no trail")
    trails = [trail for entry in entries for trail in trails_in(entry)]
    marks = [next((each for each in trails if knot.reading_by(each, roster.terms)), None) for knot in knots]
    readings = [mark and knot.reading_by(mark, roster.terms) for knot, mark in zip(knots, marks)]
    require(any(marks), "a note has no landmark at any of its knots")
    require(all(one.latest < other.earliest for one, other in pairwise(filter(None, readings))),
            "a note's landmarks are not in the order of its knots")
    return sorted(filter(None, marks), key=lambda each: each.counter), readings


def _widened(moment: Moment, slack: int) -> Moment:
    mesh, group, truth = (each and Bounds(each.earliest - slack, each.latest + slack) for each in moment.scales)
    return moment._replace(scales=(mesh, group, truth))


def open_note(data: bytes, roster: Roster) -> Note:
    reader = Reader(data)
    label = reader.take(16)
    require(label in (FIRST_LABEL, LABEL, HINDSIGHT_LABEL), "this is not a note of a known version")
    issuer, span = Start(reader.v(), reader.u(64)), Bounds(reader.z(), reader.z())
    flags, slack = (reader.v(UNWATCHED | HAS_EXCESS), reader.v(MAX_SLACK)) if label != FIRST_LABEL else (0, 0)
    excess = reader.v(1_000_000) if flags & HAS_EXCESS else 0
    knots, slacks = _read_knots(reader) if label == HINDSIGHT_LABEL else ([], [])
    landmarks = [reader.take(reader.v()) for _ in range(reader.v(MAX_KNOTS if knots else 2))]
    require(signed_by([reader.take(32)], reader.since(0), reader.take(64)) and not reader.left(),
            "a note is damaged: its signature does not hold")
    if knots:
        require(not flags & UNWATCHED, "a note with knots is of a counter that nobody watched")
        records = [_open_origin(each, issuer, roster) for each in landmarks]
        marks, readings = _at_knots([entry for entry, _ in records], knots, roster)
        first = records[0][0]
        then = history_of(first, roster)
        seating = [each for each in then.seatings if each.since <= first.roster_version][-1]
        return Note(issuer, span, marks, [origin for _, origin in records], False, excess, True, Passage(
            knots, slacks, readings, slack, excess, issuer.device, not then.devices[issuer.device].fixed,
            seating.voters, seating.faulty))
    opened = sorted((_open_landmark(each, issuer, roster) for each in landmarks), key=lambda each: each[0].counter)
    return Note(issuer, span, [_widened(moment, slack) for moment, _ in opened], [origin for _, origin in opened],
                bool(flags & UNWATCHED), excess, label == LABEL, None)


def spans_relied_on(note: Note, roster: Roster) -> Iterator[Bounds | None]:
    """When the issuer's counter must have been sound, going by each landmark. None for one with no time."""
    readings = [*note.span, *(each.counter for each in note.landmarks)]
    first, last = min(readings), max(readings)
    margin = FLAG_DELAY + drift(last - first, widening_ppb(roster.terms))
    for counter, _, _, (mesh, group, truth) in note.landmarks:
        around = mesh or truth or group
        yield around and Bounds(around.earliest + first - counter - margin, around.latest + last - counter + margin)


def _narrowed(known: Bounds | None, marks: list[tuple[int, Bounds | None]], at: int, free: Freedom,
              tick: int, smooth: bool) -> Bounds | None:
    """Reversed, if the landmarks contradict what is known. Only true time is `smooth`: mesh time is steered."""
    earlier = None
    for counter, bounds in marks:
        if not bounds:
            continue
        sample = Sample(counter, Bounds(free.project(LOWER, Point(counter + tick, bounds.earliest), None, counter),
                                        free.project(UPPER, Point(counter, bounds.latest), None, counter)))
        for found in (free.across(sample, baseline, at, at + tick) for baseline in (None, earlier)):
            known = Bounds(max(found.earliest, (known or found).earliest), min(found.latest, (known or found).latest))
        earlier = sample if smooth else None
    return known


def covers(note: Note, issuer: Start, stamp: Stamp) -> bool:
    within = note.span.earliest <= stamp.counter <= note.span.latest
    return note.issuer == issuer and within and not (stamp.own_clock_fault or stamp.earlier_capture)


def _counted(landmarks: list[Moment], note: Note, at: int, known: tuple[Bounds | None, Bounds | None],
             roster: Roster) -> tuple[Bounds | None, Bounds | None]:
    """Mesh time and true time at a reading."""
    terms, tick = roster.terms._replace(offset_ppb=roster.terms.offset_ppb + note.excess), roster.terms.tick_ns
    return (_narrowed(known[0], [(each.counter, each.scales[0]) for each in landmarks], at,
                      Freedom(widening_ppb(terms), 0, 0), tick, False),
            _narrowed(known[1], [(each.counter, each.scales[2]) for each in landmarks], at,
                      freedom(terms, roster.devices[note.issuer.device].fixed, True), tick, True))


def estimate(notes: list[Note], issuer: Start, stamp: Stamp, roster: Roster) -> Bounds | None:
    """For a stamp with no time: all that any one landmark gives, if the counter was sound."""
    counted = (_counted([each], note, stamp.counter, (None, None), roster)
               for note in notes if note.unwatched and covers(note, issuer, stamp) for each in note.landmarks)
    edges = [edge for mesh, truth in counted if (bounds := truth or mesh) and 0 <= min(bounds) <= max(bounds) <= 2**62
             for edge in bounds]
    return Bounds(min(edges), max(edges)) if edges else None


def apply_note(note: Note, issuer: Start, stamp: Stamp, answer: Answer, roster: Roster) -> Answer | None:
    """None unless the note covers the stamp, and agrees with it."""
    if note.unwatched or note.passage or not covers(note, issuer, stamp):
        return None
    mesh, truth = _counted(note.landmarks, note, stamp.counter, (answer.interval, answer.true_interval), roster)
    if any(each and not each.unless_reversed() for each in (mesh, truth)):
        return None
    return answer._replace(interval=answer.interval if answer.status == SYNCHRONIZED else mesh,
                           true_interval=answer.true_interval if answer.anchored else truth)
