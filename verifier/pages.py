"""Checks that a bundle's two pages are the ones that meshtime writes, with the data that they should have."""

import json
import re
from hashlib import sha256
from typing import Any

from .timeline import FREE_TEXT, Row, as_cell
from .wire import require

# SHA-256 of each page without its data, by the version of the bundle. Whoever changes a page changes its digest here.
KNOWN_PAGES = {
    "timeline.html": {"cd8ce18bc22aa3fb3db4219dc7899f955430a5a5f5be3c8972761e2b323fcb1c": 1,
                      "eb1cddf45dd00d85106b73836195082680b6a73a9876e30a2e69b7ee7a92c7e7": 2,
                      "48c1f1350286161d4cb70500dec9bab6d12b8210505f64c9f06f9dd757eff97a": 2,
                      "15d1f545aa6e20f5dde2e80d04d76f5a2e7ddaea8575a4d1918eb0b8a196211b": 4,
                      "646a8bdc4a7956e0df76ae2e552c97c6e40d0a606a0196f78dc8a08644e71199": 5,
                      "da2a015526db43071732f607ac0a7262f4ecb965b34f6a502cf7277e7e8b03bc": 6,
                      "37f427b6f4041f8c79fc6183ec290bdae4b426a21e82fa1474fbb1eaee4bacfd": 7,
                      "d9807eb7f171881db66ebb3ef9d48636f263ab5b8770bcda3f571038c0038c77": 8},
    "README.html": {"81215af717d381523567cf641123a1277b91a4629d064db9caea14e0ec0759ec": 1,
                    "7898e016fa09398f75971ad5d36d19c38af17e932a5389e58f75be90b15c33bf": 2,
                    "fa134044c0bfa68cce1f1822e15519485674e54b288a71b6ba6600630e4a0d05": 4,
                    "57c8c717df1c66f7aaa3278d894fa1e9c581810afa9c72d4424f9d958bb01bcb": 5},
}
KEYS = {1: {"zone", "facts", "missing", "devices", "rows"},
        2: {"zone", "leap_list_ends", "facts", "missing", "columns", "rows"},
        3: {"version", "zone", "leap_list_ends", "facts", "missing", "columns", "rows"}}
FACTS = ["Archive", "Audit", "Read", "Span", "Devices", "Authority", "Cut from root"]
UNUSED_COLUMNS = {"row", "device", "utc", "against_previous", "status", "digest", "could_be_first", "data"}


def _version_of(name: str, fixed_text: str) -> int:
    digest = sha256(fixed_text.encode()).hexdigest()
    require(digest in KNOWN_PAGES[name],
            f"{name} was altered, or is from a later version than this verifier (its fixed text has digest {digest})")
    return KNOWN_PAGES[name][digest]


def _escaped(text: str) -> str:
    return text.replace("&", "&amp;").replace("<", "&lt;")


def _old_cells(fields: list[Any], row: Row, names: dict[str, str]) -> Row:
    """A row of a page of version 1, whose fields were not the CSV's."""
    (name, label, time, half_width, utc, tight, outer, group, era, after_all, after, gap, noted, doubt, caution, place,
     witnesses, within) = fields
    ranges = [(row[f"{scale}earliest_ns"], row[f"{scale}latest_ns"]) for scale in ("", "group_", "true_")]
    require(utc == bool(row["utc"]) and group in ("", row["group"])
            and all((each[0], str(int(each[0]) + each[1])) in ranges for each in (tight, outer) if each),
            f"row {row['row']} of timeline.html is not that of timeline.csv")
    cells = {"id": name, "label": label, "time": time, "half_width_ns": half_width if time else None, "era": era,
             "after_all_to_row": after_all or None, "surely_after_row": after or None, "reconciled": int(noted),
             "in_doubt": int(doubt), "caution": caution, "place": place, "witnesses": witnesses,
             "witnessed_within_ns": within, "gap_least_ns": gap and gap[0], "gap_most_ns": gap and gap[1],
             "name": names[row["device"]]}
    return {column: "" if cell is None else str(cell) for column, cell in cells.items()}


class Page:
    """timeline.html, whose script draws its data."""

    def __init__(self, text: str) -> None:
        pieces = re.split(r'<script id="data" type="application/json">([^<]*)</script>', text)
        require(len(pieces) == 3, "timeline.html has no data")
        self._layout = _version_of("timeline.html", pieces[0] + pieces[2])
        require("<script" not in pieces[0] and pieces[2].lstrip().startswith("<script>"),
                "timeline.html was altered: its data is out of place")
        self._data: dict[str, Any] = json.loads(pieces[1])
        self.version = 3 if self._layout == 2 and self._data.get("version") == 3 else self._layout
        require(self._data.keys() == KEYS[min(self.version, 3)] and self._data.get("version", self.version)
                == self.version, "timeline.html was altered: it has other data")
        self._text = pieces[1]
        require([name for name, _ in self._data["facts"]] == [
            name for name in FACTS if name != "Read" or self.version > 3], "timeline.html has another heading")
        self.facts: dict[str, str] = dict(self._data["facts"])
        self.missing: list[str] = self._data["missing"]
        self.leap_list_ends: int = self._data["leap_list_ends"] if self.version > 1 else 2**62
        self.zone: str = self._data["zone"]

    def check_rows(self, rows: list[Row]) -> None:
        require(len(self._data["rows"]) == len(rows), "timeline.html has other rows than timeline.csv")
        for row, fields in zip(rows, self._data["rows"]):
            old = self.version == 1
            cells = (_old_cells(fields, row, self._data["devices"]) if old
                     else dict(zip(self._data["columns"], fields, strict=True)))
            require((old or cells.keys() == row.keys() - UNUSED_COLUMNS)
                    and all(row[column] == (as_cell(cell) if column in FREE_TEXT else cell)
                            for column, cell in cells.items()),
                    f"row {row['row']} of timeline.html is not that of timeline.csv")

    def check_form(self, columns: list[str]) -> None:
        text = json.dumps(self._data, ensure_ascii=False, sort_keys=True, separators=(",", ":"))
        require(text.replace("<", "\\u003c") == self._text
                and self._data["columns"] == [each for each in columns if each not in UNUSED_COLUMNS],
                "timeline.html was altered: its data is in another form")

    def check_cover(self, cover: str, events: str, countersigned: int | None) -> None:
        facts = "".join(f"<dt>{name}</dt><dd>{_escaped(value)}</dd>\n"
                        for name, value in {"Events": events, **self.facts}.items())
        missing = "".join(f"<li>{_escaped(line)}</li>\n"
                          for line in self.missing or ["Nothing that the archive knows of."])
        heading = f"<dl>\n{facts}</dl>\n<h2>What is missing, damaged or without a time</h2>\n<ul>\n{missing}</ul>"
        before, found, after = cover.partition(heading)
        require(found, "README.html does not say what timeline.html does")
        if self.version > 3:
            require("LEAP_LIST" not in before and (countersigned is None or "-attime TIME" not in after),
                    "README.html was altered")
            before = before.replace(f'"leap_list_ends":{self.leap_list_ends}', "LEAP_LIST")
        after = after.replace(f"-attime {countersigned} ", "-attime TIME ")
        require(_version_of("README.html", f"{before}<!-- heading -->{after}") == min(self._layout, 5),
                "the two pages are of different versions")
