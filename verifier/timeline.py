"""Works out a timeline again, and holds timeline.csv against it: "The timeline" in docs/formats-inquiry.md."""

import csv
import io
import re
from base64 import b64encode
from collections.abc import Iterable, Iterator

from .arrange import Claims, Run, in_order
from .civil import show_time
from .entry import Entry
from .events import Event
from .names import group_text
from .order import AFTER, BEFORE, CANNOT_TELL, Comparison, compare, witnessed
from .pairs import Pairs
from .placed_times import is_printed_as_utc, is_utc, placed_times, prints_hindsight, reach, shown_bounds
from .roster import Roster
from .row_ends import RowEnds
from .wire import Bounds, require

Row = dict[str, str]
FREE_TEXT = ("name", "label", "place", "caution", "data", "data_text")
ORDER_COLUMNS = ("surely_after_row", "after_all_to_row", "could_be_first", "witnessed_before_row", "after_own_row",
                 "unordered_with")
WITNESSED_EDGES = (("witnessed_earliest_ns", "witnessed_latest_ns"),
                   ("witnessed_true_earliest_ns", "witnessed_true_latest_ns"))
SINCE_VERSION_4 = ("era_name", "issuers_word", "other_tries", "urgent", "data", "data_text",
                   *WITNESSED_EDGES[0], *WITNESSED_EDGES[1])


def as_cell(text: str) -> str:
    """Text that a spreadsheet would take for a formula has a quote before it."""
    return f"'{text}" if re.match(r"[=+\-@\t\r]", text) else text


def _data_text(data: bytes) -> str:
    return re.sub(rb"[^ -~]|\\", lambda found: b"\\x%02x" % found[0][0], data).decode()


def _edges(earliest: str, latest: str, bounds: Bounds | None) -> dict[str, object]:
    return {earliest: bounds and bounds.earliest, latest: bounds and bounds.latest}


def _own_cells(event: Event, roster: Roster, zone: str, placed: Bounds | None, version: int) -> dict[str, object]:
    answer = event.answer
    shown, proven = shown_bounds(event), is_utc(event)
    if placed and shown:
        at = sum(placed) // 2
        proven = is_printed_as_utc(event, placed, version)
        half_width = max(reach(at, placed), reach(at, shown) * proven)
        shown = Bounds(at - half_width, at + half_width)
    return {"id": event.id, "device": event.issuer.device, "name": event.issuer_name,
            "utc": show_time(sum(shown) // 2, "UTC") if shown and proven else None,
            "time": shown and show_time(sum(shown) // 2, zone, proven),
            "half_width_ns": shown and (shown.latest - shown.earliest + 1) // 2,
            "status": ("unsynchronized", "holdover", "synchronized")[answer.status],
            "reconciled": int(bool(event.landmarks or event.estimate)), "era": event.stamp.era,
            "group": answer.group_interval and group_text(answer.group),
            **_edges("earliest_ns", "latest_ns", answer.interval),
            **_edges("group_earliest_ns", "group_latest_ns", answer.group_interval),
            **_edges("true_earliest_ns", "true_latest_ns", answer.true_interval),
            "digest": event.stamp.digest.hex(), "label": event.stamp.label, "place": event.place,
            "other_tries": " ".join(map(str, event.other_tries)), "urgent": int(event.stamp.urgent),
            "data": b64encode(event.stamp.data or b"").decode(), "data_text": _data_text(event.stamp.data or b""),
            "in_doubt": int(event.doubt), "caution": event.caution, "witnesses": event.witnesses,
            "witnessed_within_ns": event.within, "era_name": event.stamp.era_name.hex(),
            "issuers_word": int(not event.vouched),
            **_edges(*WITNESSED_EDGES[0], event.witnessed.scales[0]),
            **_edges(*WITNESSED_EDGES[1], event.witnessed.scales[2])}


def _clock_of(event: Event) -> str | None:
    answer = event.answer
    clocks = {"estimate": event.estimate, "mesh": answer.interval, "true": answer.true_interval,
              "group": answer.group_interval}
    return next((name for name, bounds in clocks.items() if bounds), None)


def _against(above: Event | None, event: Event, pairs: Pairs) -> dict[str, object]:
    order, gap, basis = pairs.compare(above, event) if above else ("", None, "")
    borne_out = above and order != CANNOT_TELL and witnessed(*((above, event) if order == BEFORE else (event, above)))
    return {"against_previous": {BEFORE: AFTER, AFTER: BEFORE}.get(order, order), "basis": basis,
            "order_witnessed": int(bool(borne_out)) if order in (BEFORE, AFTER) else None,
            **_edges("gap_least_ns", "gap_most_ns", gap)}


def _rows_in_both(some: list[Run], others: list[Run]) -> int:
    return sum(max(0, min(one.last, other.last) + 1 - max(one.first, other.first)) for one in some for other in others)


class Timeline:
    def __init__(self, events: list[Event], roster: Roster, zone: str, version: int,
                 journals: Iterable[Entry] = ()) -> None:
        """By the rules of that version of a bundle. Only in version 4 do its claims rest on the journals' trails."""
        self._terms, with_trails = roster.terms, Pairs(roster, journals, version)
        pairs = with_trails if version == 4 else Pairs(roster, ())
        self._events = in_order(events, with_trails)
        self._numbers = [number for number, event in enumerate(self._events, 1) if not event.doubt]
        self._places = {number: at for at, number in enumerate(self._numbers)}
        sound = [event for event in self._events if not event.doubt]
        self._claims = Claims(sound, pairs, RowEnds(sound, roster.terms.tick_ns) if version > 7 else None)
        self.rows: list[Row] = []
        neighbours = list(zip([None, *self._events], self._events))
        tightest = [with_trails.compare(above, event) if above and version > 4 else Comparison()
                    for above, event in neighbours]
        times = (placed_times(self._events, [each.gap for each in tightest], version) if version > 5
                 else [None] * len(events))
        for number, ((above, event), (_, gap, basis), placed) in enumerate(zip(neighbours, tightest, times), 1):
            cells: dict[str, object] = {"row": number}
            cells |= _own_cells(event, roster, zone, placed, version) | _against(above, event, pairs)
            cells |= dict(zip(ORDER_COLUMNS, self._order_cells(self._places.get(number))))
            if version > 4:
                cells |= _edges("with_trails_least_ns", "with_trails_most_ns",
                                gap if basis in ("links", "trails") else None)
            if version > 5:
                cells["time_ns"] = placed and sum(placed) // 2
            if version > 6:
                cells["hindsight"] = event.hindsight and f"{event.hindsight.name:032x}"
                cells |= _edges("hindsight_earliest_ns", "hindsight_latest_ns",
                                event.hindsight and event.hindsight.bounds)
            if version > 7:
                cells["clock"] = "UTC" if cells["utc"] else _clock_of(event)
                cells["no_later_than"] = int(event.stamp.may_be_a_retry)
            self.rows.append({column: "" if cell is None else str(cell) for column, cell in cells.items()})

    def _order_cells(self, at: int | None) -> tuple[object, ...]:
        if at is None:
            return None, None, 1, None, None, None
        claims, numbers = self._claims, self._numbers
        after, after_all, held, own = (None if each is None else numbers[each] for each in (
            claims.surely_after(at), claims.after_all(at), claims.witnessed_before(at), claims.after_own.get(at)))
        runs = (f"{numbers[first]}{f'..{numbers[last]}' * (last > first)}{'?' * (not exact)}"
                for first, last, exact in claims.unordered[at])
        return after, after_all, int(not after), held, own, " ".join(runs)

    def count_overclaims(self, roster: Roster) -> int:
        """How many rows claim an order, or a hindsight time, that today's rules do not give."""
        sound = [event for event in self._events if not event.doubt]
        today = Claims(sound, Pairs(roster, ()), RowEnds(sound, roster.terms.tick_ns))
        rows = {number for number, now, then in zip(self._numbers, today.unordered, self._claims.unordered)
                if _rows_in_both(now, then) < _rows_in_both(now, now)}
        return len(rows | {number for number, event in enumerate(self._events, 1) if prints_hindsight(event)})

    def _false_orders(self, number: int, row: Row) -> Iterator[str]:
        """A bundle of version 1 searched less far, so its rows may claim less than they could."""
        after, after_all = int(row["surely_after_row"] or 0), int(row["after_all_to_row"] or 0)
        at = self._places.get(number)
        if (after or after_all) and (at is None or max(after, after_all) >= number or after not in self._places):
            yield "surely_after_row"
        for run in self._claims.unordered[at] if at is not None else []:
            yield from ("order" for above in range(run.first, run.last + 1)
                        if at is not None and (self._numbers[above] <= after_all or self._numbers[above] == after)
                        and not self._claims.before(above, at))

    def _is_proven_first(self, other: str, number: int) -> bool:
        """By today's rules, for an old bundle does not show where a counter was unbroken."""
        return bool(other) and compare(self._events[int(other) - 1]._replace(unbroken=None), self._events[number - 1],
                                       self._terms).order == BEFORE

    def check_csv(self, rows: list[Row], version: int) -> list[str]:
        """Raises Refused, naming the first row that is wrong. Returns what an old bundle got wrong in good faith."""
        mistakes, old = [], version == 1
        for number, (row, true) in enumerate(zip(rows, self.rows), 1):
            wanted = {column: as_cell(cell) if column in FREE_TEXT else cell for column, cell in true.items()}
            for column in SINCE_VERSION_4 if version < 4 else ():
                del wanted[column]
            if old and row.get("caution"):
                wanted["caution"] = row["caution"]
            if old:
                for column in ("order_witnessed", "witnessed_before_row", "after_own_row", "unordered_with"):
                    del wanted[column]
                require(not any(self._false_orders(number, row)), f"row {number} of timeline.csv: its order is false")
                wanted.update({column: row[column] for column in ("surely_after_row", "after_all_to_row")})
                wanted["could_be_first"] = "0" if row["surely_after_row"] else "1"
                if not row["surely_after_row"] and self._is_proven_first(true["surely_after_row"], number):
                    mistakes.append(f"row {number} cannot have been first: row {true['surely_after_row']} came before")
            wrong = [column for column in {**wanted, **row} if row.get(column) != wanted.get(column)]
            for column in wrong:
                require(False, f"row {number} of timeline.csv: its {column} should be {wanted.get(column)!r}")
            require(row["caution"] or row["in_doubt"] == "0", f"row {number} of timeline.csv leaves out its caution")
        require(len(rows) == len(self.rows), f"timeline.csv has {len(rows)} rows for {len(self.rows)} stamps")
        return mistakes


def read_csv(text: str) -> list[Row]:
    reader = csv.DictReader(io.StringIO(text, newline=""))
    require(len(set(reader.fieldnames or ())) == len(reader.fieldnames or ()), "timeline.csv repeats a column")
    return list(reader)


def write_csv(rows: list[Row]) -> str:
    def quoted(column: str, cell: str) -> str:
        return '"' + cell.replace('"', '""') + '"' if cell and column in FREE_TEXT else cell

    return "".join(",".join(quoted(*each) for each in row.items()) + "\n" for row in rows)
