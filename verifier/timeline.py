"""Checks that a timeline lists every selected stamp as it is, and claims only what the stamps prove."""

import bisect
import csv
import io
import json
import re
from datetime import datetime, timedelta
from typing import Any

from .events import Event
from .order import gap, surely_before
from .roster import Roster
from .wire import SECOND, Bounds, require

TAI_AHEAD = 37  # Seconds, since 2017.
LONGEST_OFFSET = 24 * 3600 * SECOND
Row = dict[str, str]


def _text(cell: str) -> str:
    """A cell that a spreadsheet would take for a formula has a quote before it."""
    return cell[1:] if re.match(r"'[=+\-@\t\r]", cell) else cell


def _edges(row: Row, earliest: str, latest: str) -> Bounds | None:
    return Bounds(int(row[earliest]), int(row[latest])) if row[earliest] else None


def _check_time(text: str, shown: Bounds | None, proven: bool) -> None:
    """Only a proven time may carry an offset. Any other is in a zone that it does not name."""
    if not text or not shown:
        return require(not text and not shown, "its time is not its record's")
    moment = datetime.fromisoformat(text[:19] + text[29:])
    require(bool(moment.tzinfo) == proven, "it is wrong about whether its time is proven UTC")
    seconds = moment.replace(tzinfo=None) - datetime(1970, 1, 1) - (moment.utcoffset() or timedelta())
    error = (seconds // timedelta(seconds=1) + TAI_AHEAD) * SECOND + int(text[20:29]) - sum(shown) // 2
    if not proven and abs(error) < LONGEST_OFFSET:
        error = (error + 1) % (900 * SECOND) - 1
    require(abs(error) <= 1, "its time is not its record's")


def _check_fields(row: Row, event: Event, roster: Roster) -> None:
    answer, device = event.stamp.answer, roster.devices[event.issuer.device]
    for prefix, edges in (("", answer.interval), ("group_", answer.group_interval), ("true_", answer.true_interval)):
        require(_edges(row, f"{prefix}earliest_ns", f"{prefix}latest_ns") == edges, "its bounds are not its record's")
    stated = {"device": str(event.issuer.device), "name": device.name, "place": device.place,
              "label": event.stamp.label, "digest": event.stamp.digest.hex(), "era": str(event.stamp.era),
              "group": f"{answer.group:016x}" if answer.group_interval else "", "reconciled": "0",
              "status": ("unsynchronized", "holdover", "synchronized")[answer.status]}
    for column, value in stated.items():
        require(value in (row[column], _text(row[column])), f"its {column} is not its record's")
    require(not event.doubt or (row["in_doubt"] == "1" and row["caution"]), "it is in doubt, and does not say so")
    shown = event.rough if answer.anchored else answer.true_interval or event.rough
    proven = bool(answer.anchored or answer.true_interval) and not event.doubt
    _check_time(row["time"], shown, proven)
    _check_time(row["utc"], shown if proven else None, proven)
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
        stated = _edges(row, "gap_least_ns", "gap_most_ns")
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


def check_csv(text: str, events: dict[str, Event], roster: Roster) -> list[Row]:
    """Raises Refused, naming the first row that is wrong."""
    rows = list(csv.DictReader(io.StringIO(text, newline="")))
    unlisted, order = dict(events), _Order(roster)
    for number, row in enumerate(rows, 1):
        try:
            event = unlisted.pop(f"{row['id']} {row['digest']}", None) or unlisted.pop(row["id"])
            require(row["row"] == str(number), "it is misnumbered")
            event = event._replace(doubt=event.doubt or (row["in_doubt"] == "1" and bool(row["caution"])))
            require(event.doubt == (row["in_doubt"] == "1"), "it is wrong about being in doubt")
            _check_fields(row, event, roster)
            order.add(row, event)
        except Exception as why:  # Any malformed cell.
            cause = "it is no sound stamp of the span, or lacks a column" if isinstance(why, KeyError) else why
            require(False, f"row {number} of timeline.csv: {cause}")
    require(not unlisted, f"timeline.csv leaves out {len(unlisted)} stamps, such as {min(unlisted, default='')}")
    return rows


def check_page(page: str, rows: list[Row], roster: Roster) -> dict[str, str]:
    """Checks that the page's data says what the CSV does. Returns the facts at its top."""
    found = re.findall(r'<script id="data" type="application/json">([^<]*)</script>', page)
    require(len(found) == 1, "timeline.html has no data")
    data: dict[str, Any] = json.loads(found[0])
    require(len(data["rows"]) == len(rows), "timeline.html has other rows than timeline.csv")
    for row, (name, label, time, half_width, utc, tight, outer, _, era, *order, _, doubt, caution) in zip(
            rows, data["rows"]):
        device, stated = roster.devices[int(row["device"])], _edges(row, "gap_least_ns", "gap_most_ns")
        ranges = [_edges(row, f"{scale}earliest_ns", f"{scale}latest_ns") for scale in ("", "group_", "true_")]
        drawn = [Bounds(int(each[0]), int(each[0]) + each[1]) for each in (tight, outer) if each]
        require([name, time, half_width, utc, str(era), doubt, bool(caution), *order] ==
                [row["id"], row["time"], int(row["half_width_ns"] or 0), bool(row["utc"]), row["era"],
                 row["in_doubt"] == "1", bool(row["caution"]), int(row["after_all_to_row"] or 0),
                 int(row["surely_after_row"] or 0), stated and list(stated)] and
                label in (row["label"], _text(row["label"])) and all(each in ranges for each in drawn) and
                data["devices"][row["device"]] == [device.name, device.place],
                f"row {row['row']} of timeline.html is not that of timeline.csv")
    return dict(data["facts"])
