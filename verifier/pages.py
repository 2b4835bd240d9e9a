"""Checks that a bundle's two pages are the ones that meshtime writes, and say only what its excerpt bears out."""

import json
import re
from hashlib import sha256
from typing import Any

from .civil import every_host_knows_utc, show_time
from .excerpt import BLIND_SPOTS, Excerpt
from .roster import Roster
from .timeline import Row, as_cell, edges_in
from .wire import Bounds, require

# SHA-256 of each page without its data. Whoever changes a page adds its digest, and keeps those of releases.
KNOWN_PAGES = {
    "timeline.html": {"cd8ce18bc22aa3fb3db4219dc7899f955430a5a5f5be3c8972761e2b323fcb1c"},
    "README.html": {"81215af717d381523567cf641123a1277b91a4629d064db9caea14e0ec0759ec"},
}
FACTS = ["Archive", "Audit", "Span", "Devices", "Authority", "Cut from root"]
END_OF_TIME = 2**62


def _require_known(name: str, fixed_text: str) -> None:
    digest = sha256(fixed_text.encode()).hexdigest()
    require(digest in KNOWN_PAGES[name],
            f"{name} was altered, or is from a later version than this verifier (its fixed text has digest {digest})")


def _escaped(text: str) -> str:
    return text.replace("&", "&amp;").replace("<", "&lt;")


class Page:
    """timeline.html, whose script draws its data."""

    def __init__(self, text: str) -> None:
        pieces = re.split(r'<script id="data" type="application/json">([^<]*)</script>', text)
        require(len(pieces) == 3, "timeline.html has no data")
        _require_known("timeline.html", pieces[0] + pieces[2])
        self._data: dict[str, Any] = json.loads(pieces[1])
        require([name for name, _ in self._data["facts"]] == FACTS, "timeline.html has another heading")
        self.facts: dict[str, str] = dict(self._data["facts"])
        self.zone: str = self._data["zone"]

    def _is_edge(self, text: str, instant: int) -> bool:
        shown = re.sub(r"\.?0*(?=(Z|[+-]\d\d:\d\d)$)", "", show_time(instant, self.zone))
        bare = re.sub(r"Z$|[+-]\d\d:\d\d$", "", shown)
        return text == shown or (text == bare and not every_host_knows_utc(instant)) or max(text, shown) < "2017"

    def check_heading(self, excerpt: Excerpt) -> None:
        roster, during = excerpt.roster, excerpt.during or Bounds(0, END_OF_TIME)
        span = re.fullmatch("from (.+) to (.+)", self.facts["Span"])
        require(span and (self._is_edge(span[1], during.earliest) if during.earliest else span[1] == "the start")
                and (self._is_edge(span[2], during.latest) if during.latest < END_OF_TIME else span[2] == "the end"),
                "the pages state another span than the excerpt's")
        devices = f"only {', '.join(map(roster.describe, excerpt.devices))}" if excerpt.devices else "all"
        require(self.facts["Devices"] == devices, "the pages state other devices than the excerpt's")
        origin = f"{excerpt.root.hex()}, {'with a' if excerpt.countersignature else 'not'} "
        require(self.facts["Authority"] == f"{roster.authority.hex()}, roster version {roster.version}"
                and self.facts["Cut from root"].startswith(origin), "the pages state another authority or root")
        self._check_missing(excerpt)

    def _check_missing(self, excerpt: Excerpt) -> None:
        listed = "\n".join(self._data["missing"])
        for finding in excerpt.missing():
            device = excerpt.roster.describe(finding.device)
            require(f"{device}: " in listed or (finding.kind in BLIND_SPOTS and "The own disks of" in listed),
                    f"the pages do not say what is missing of {device}")
        require(not (excerpt.during and excerpt.timeless) or "have no time" in listed,
                "the pages do not say that some events have no time")
        require(listed.count("was not read in full") >= len(excerpt.unread),
                "the pages do not say that a source was not read in full")

    def check_rows(self, rows: list[Row], roster: Roster) -> None:
        """The fields are those of `toRow` in the page's script."""
        require(len(self._data["rows"]) == len(rows), "timeline.html has other rows than timeline.csv")
        for row, fields in zip(rows, self._data["rows"]):
            (name, label, time, half_width, utc, tight, outer, group, era, after_all, after, gap, noted, doubt, caution,
             place, witnesses, within) = fields
            cells = {"id": name, "label": as_cell(label), "time": time, "half_width_ns": half_width if time else None,
                     "era": era, "after_all_to_row": after_all or None, "surely_after_row": after or None,
                     "reconciled": int(noted), "in_doubt": int(doubt), "caution": as_cell(caution),
                     "place": as_cell(place), "witnesses": witnesses, "witnessed_within_ns": within}
            ranges = [edges_in(row, f"{scale}earliest_ns", f"{scale}latest_ns") for scale in ("", "group_", "true_")]
            drawn = [Bounds(int(each[0]), int(each[0]) + each[1]) for each in (tight, outer) if each]
            require(all(row[column] == ("" if value is None else str(value)) for column, value in cells.items())
                    and utc == bool(row["utc"]) and group in ("", row["group"])
                    and (gap and Bounds(*gap)) == edges_in(row, "gap_least_ns", "gap_most_ns")
                    and all(each in ranges for each in drawn)
                    and self._data["devices"][row["device"]] == roster.devices[int(row["device"])].name,
                    f"row {row['row']} of timeline.html is not that of timeline.csv")

    def check_cover(self, cover: str, events: str) -> None:
        facts = "".join(f"<dt>{name}</dt><dd>{_escaped(value)}</dd>\n"
                        for name, value in {"Events": events, **self.facts}.items())
        missing = "".join(f"<li>{_escaped(line)}</li>\n"
                          for line in self._data["missing"] or ["Nothing that the archive knows of."])
        heading = f"<dl>\n{facts}</dl>\n<h2>What is missing, damaged or without a time</h2>\n<ul>\n{missing}</ul>"
        before, found, after = cover.partition(heading)
        require(found, "README.html does not say what timeline.html does")
        _require_known("README.html", f"{before}<!-- heading -->{after}")
