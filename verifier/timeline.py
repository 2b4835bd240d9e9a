"""Checks that a timeline lists every selected stamp as it is, and claims only what the stamps prove."""

import bisect
import csv
import io
import re

from .civil import every_host_knows_utc, leap_list, show_time, utc_is_known
from .events import Event
from .order import gap, surely_before
from .roster import Roster
from .wire import Bounds, require

Row = dict[str, str]


def as_cell(text: str) -> str:
    """Text that a spreadsheet would take for a formula has a quote before it."""
    return f"'{text}" if re.match(r"[=+\-@\t\r]", text) else text


def edges_in(row: Row, earliest: str, latest: str) -> Bounds | None:
    return Bounds(int(row[earliest]), int(row[latest])) if row[earliest] else None


def _check_time(text: str, shown: Bounds | None, zone: str, proven: bool) -> None:
    """Only a proven time may carry an offset."""
    require(not (shown and proven) or utc_is_known(shown.latest if shown else 0),
            "it gives UTC past the end of this host's list of leap seconds: update tzdata, and verify again")
    lists = [None] if proven else [*range(1, len(leap_list()[1])), None]
    middles = [show_time((sum(shown) + up) // 2, zone, each) for up in (0, 1) for each in lists] if shown else []
    require(text in [middle if proven else middle[:29] for middle in middles] if shown else not text,
            "its time is not its record's, or it is wrong about whether that is proven UTC")


def _check_fields(row: Row, event: Event, roster: Roster, zone: str) -> None:
    answer, device = event.stamp.answer, roster.devices[event.issuer.device]
    for prefix, edges in (("", answer.interval), ("group_", answer.group_interval), ("true_", answer.true_interval)):
        require(edges_in(row, f"{prefix}earliest_ns", f"{prefix}latest_ns") == edges, "its bounds are not its record's")
    stated = {"device": str(event.issuer.device), "name": device.name, "place": event.place,
              "label": event.stamp.label, "digest": event.stamp.digest.hex(), "era": str(event.stamp.era),
              "group": f"{answer.group:016x}" if answer.group_interval else "", "reconciled": "0",
              "status": ("unsynchronized", "holdover", "synchronized")[answer.status],
              "witnesses": str(len(event.neighbours.vouching())),
              "witnessed_within_ns": "" if (within := event.neighbours.most_backdated()) is None else str(within)}
    for column, value in stated.items():
        require(row[column] == as_cell(value), f"its {column} is not its record's")
    require(row["caution"] or not (event.doubt or event.cautioned), "it leaves out its caution")
    shown = event.rough if answer.anchored else answer.true_interval or event.rough
    proven = bool(answer.anchored or answer.true_interval) and not event.doubt
    proven = proven and bool(row["utc"] or not shown or every_host_knows_utc(shown.latest))
    _check_time(row["time"], shown, zone, proven)
    _check_time(row["utc"], shown if proven else None, "UTC", proven)
    require(not shown or 2 * int(row["half_width_ns"]) >= shown.latest - shown.earliest, "its range is too narrow")


class _Order:
    """Checks each row's claims against the rows above it."""

    def __init__(self, roster: Roster) -> None:
        self.terms = roster.terms
        self.events: list[Event] = []
        self.after_all: list[int] = []
        self.over_by: list[float] = []  # The latest that any sound event so far can have been, in the first era's time.
        self.era: int | None = None

    def _before(self, number: int, event: Event) -> bool:
        return 0 < number <= len(self.events) and surely_before(self.events[number - 1], event, self.terms)

    def _check_previous(self, row: Row, event: Event) -> None:
        stated = edges_in(row, "gap_least_ns", "gap_most_ns")
        if not stated:
            return require(row["against_previous"] in ("", "cannot tell"), "it claims an order with no gap")
        above = self.events[-1] if self.events else None
        proven = gap(above, event, self.terms) if above and not above.doubt and not event.doubt else None
        require(proven and stated.earliest <= proven.earliest + 1 and proven.latest - 1 <= stated.latest,
                "its gap from the row above is not proven")
        order = "after" if stated.earliest > 0 else "before" if stated.latest < 0 else "cannot tell"
        require(row["against_previous"] == order, "its order against the row above is not proven")

    def add(self, row: Row, event: Event) -> None:
        self._check_previous(row, event)
        after, after_all = int(row["surely_after_row"] or 0), int(row["after_all_to_row"] or 0)
        require(not after or self._before(after, event), f"it is not proven to be after row {after}")
        require(after or row["could_be_first"] == "1", "it could have been the first")
        interval = event.stamp.answer.interval if self.era in (None, event.stamp.era) else None
        known = max(self.after_all[after - 1] if after else 0,
                    bisect.bisect_left(self.over_by, interval.earliest) if interval else 0)
        require(after_all <= len(self.events) and not (after_all and event.doubt), "it cannot be after those rows")
        for number in range(known + 1, after_all + 1):
            require(self.events[number - 1].doubt or self._before(number, event),
                    f"it is not proven to be after row {number}")
        if self.era is None and not event.doubt:
            self.era = event.stamp.era
        latest = -1 if event.doubt else interval.latest if interval else float("inf")
        self.over_by.append(max(self.over_by[-1:] + [latest]))
        self.events.append(event)
        self.after_all.append(after_all)


def check_csv(text: str, events: dict[str, Event], roster: Roster, zone: str) -> tuple[list[Row], list[str]]:
    """Raises Refused, naming the first row that is wrong. Returns the rows, and those that it cannot bear out."""
    rows = list(csv.DictReader(io.StringIO(text, newline="")))
    unlisted, order = dict(events), _Order(roster)
    unfounded = []
    for number, row in enumerate(rows, 1):
        try:
            event = unlisted.pop(f"{row['id']} {row['digest']}", None) or unlisted.pop(row["id"])
            require(row["row"] == str(number), "it is misnumbered")
            if row["in_doubt"] == "1" and not event.doubt:
                unfounded.append(f"row {number} is called in doubt, but the evidence here does not show why")
                event = event._replace(doubt=True)
            require(event.doubt == (row["in_doubt"] == "1"), "it is wrong about being in doubt")
            _check_fields(row, event, roster, zone)
            order.add(row, event)
        except Exception as why:  # Any malformed cell.
            cause = "it is no sound stamp of the span, or lacks a column" if isinstance(why, KeyError) else why
            require(False, f"row {number} of timeline.csv: {cause}")
    require(not unlisted, f"timeline.csv leaves out {len(unlisted)} stamps, such as {min(unlisted, default='')}")
    return rows, unfounded
