"""A bundle says what its archive does, and its verifier works out again all that it claims."""

import json
import re
from collections.abc import Iterator
from pathlib import Path

from case import BLAST, PAGE_DATA, Case, change_store, check_bundle, place_key, rows_of, write_rows
from mine import text

Rows = list[dict[str, str]]


def write_timelines(bundle: Path, rows: Rows) -> None:
    """As a forger would, so that the two agree."""
    cells = ([f'"{cell}"' if cell and column in ("name", "label", "place", "caution") else cell
              for column, cell in row.items()] for row in rows)
    (bundle / "timeline.csv").write_text("".join(",".join(line) + "\n" for line in (rows[0], *cells)))
    page = (bundle / "timeline.html").read_text()
    data = json.loads(PAGE_DATA.findall(page)[0])
    data["rows"] = [[row[column] for column in data["columns"]] for row in rows]
    (bundle / "timeline.html").write_text(PAGE_DATA.sub(lambda _: json.dumps(data, separators=(",", ":")), page))


def other_values(rows: Rows) -> Iterator[tuple[str, Rows]]:
    """For each column, the rows with one filled cell emptied, and with one given another row's value."""
    for column in rows[0]:
        index = next((at for at, row in enumerate(rows) if row[column] not in ("", "0")), 0)
        others = {row[column] for row in rows} - {rows[index][column], ""}
        yield column, [*rows[:index], {**rows[index], column: min(others, default="7")}, *rows[index + 1:]]
        if rows[index][column]:
            yield column, [*rows[:index], {**rows[index], column: ""}, *rows[index + 1:]]


class Bundle(Case):
    def test_it_has_the_rows_of_the_reconciled_timeline_from_the_first_stamp_on(self) -> None:
        archive, bundle, span = self.copy(self.archive), self.place("bundle"), ("--to", "2027-01-15T08:00:20Z")
        text("reconcile", archive)
        text("bundle", archive, *span, "--out", bundle)
        rows = self.timeline(archive, *span)
        self.assertLess(len(self.timeline(self.archive, *span)), len(rows))
        self.assertEqual(rows_of(bundle / "timeline.csv"), rows)
        self.assertEqual(check_bundle(bundle), (0, "VERIFIED"))

    def test_the_pages_data_cannot_be_moved_or_added_to(self) -> None:
        bundle = self.place("bundle")
        text("bundle", self.archive, *BLAST, "--out", bundle)
        page = (bundle / "timeline.html").read_text()
        [data] = PAGE_DATA.findall(page)
        element = f'<script id="data" type="application/json">{data}</script>'
        for edited in (page.replace(element, "").replace("/** ", f"/** {element}", 1),
                       page.replace(data, '{"note":"*/",' + data[1:])):
            (bundle / "timeline.html").write_text(edited)
            self.assertRegex(check_bundle(bundle)[1], "^NOT VERIFIED: timeline.html was altered")

    def test_it_verifies_over_any_span_in_any_zone(self) -> None:
        for number, span in enumerate([("--from", "2001-01-01", "--to", "2060-01-01"), ("--zone", "America/Santiago"),
                                       ("--from", "2017-01-01", "--zone", "+10")]):
            text("bundle", self.archive, "--devices", "3", *span, "--out", self.place(str(number)))
            self.assertEqual(check_bundle(self.place(str(number))), (0, "VERIFIED"))

    def test_anybody_can_read_it(self) -> None:
        bundle = self.place("bundle")
        text("bundle", self.archive, *BLAST, "--out", bundle)
        text("export", self.archive, *BLAST, "--out", bundle / "another excerpt")
        closed = [path for path in (bundle, *bundle.rglob("*"))
                  if ~path.stat().st_mode & (0o55 if path.is_dir() else 0o44)]
        self.assertEqual(closed, [])

    def test_no_cell_can_be_changed(self) -> None:
        bundle = self.place("bundle")
        text("bundle", self.archive, *BLAST, "--out", bundle)
        rows = rows_of(bundle / "timeline.csv")
        write_timelines(bundle, rows)
        self.assertEqual(check_bundle(bundle), (0, "VERIFIED"))
        for column, false in other_values(rows):
            write_timelines(bundle, false)
            self.assertRegex(check_bundle(bundle)[1], rf"NOT VERIFIED: row \d+ of timeline.csv: its {column} ")

    def test_nor_can_the_audit_or_what_is_missing(self) -> None:
        bundle = self.place("bundle")
        text("bundle", self.archive, *BLAST, "--out", bundle)
        audit = (bundle / "audit.txt").read_text()
        lies = [(re.findall(r"caution flagged.*\n", audit)[0], ""), ("accused of a faulty clock", "praised"),
                (re.findall(r"\d+ cautions?", audit)[0], "0 cautions"), (" records, ", "0 records, "),
                ("so it may have recorded more", "but it recorded no more"), ("Some times of", "No times of"),
                ("(after 2027-01-15T08:0", "(after 2027-01-15T09:0"), ("SOUND: ", "All is well\nSOUND: ")]
        for number, (true, false) in enumerate(lies):
            with self.subTest(true):
                spoilt = self.copy(bundle, str(number))
                for name in ("audit.txt", "timeline.html", "README.html", "timeline.csv")[:1 if "\n" in false else 4]:
                    (spoilt / name).write_text((spoilt / name).read_text().replace(true, false))
                self.assertRegex(check_bundle(spoilt)[1], "^NOT VERIFIED: .*(audit|missing)")

    def test_nor_can_a_finding_be_made_up(self) -> None:
        bundle = self.place("bundle")
        text("bundle", self.archive, *BLAST, "--out", bundle)
        audit = (bundle / "audit.txt").read_text()
        for line in ("caution flagged: device 0: it was unwell", "FAULT   damaged: device 0: it was dropped"):
            (bundle / "audit.txt").write_text(f"{line}\n{audit}")
            self.assertRegex(check_bundle(bundle)[1], "^NOT VERIFIED: audit.txt has a finding with no evidence")

    def test_nor_can_an_entry_be_listed_twice_or_out_of_its_place(self) -> None:
        bundle, key = self.place("bundle"), place_key(self.blast_stamp(faulty=False))
        text("bundle", self.archive, *BLAST, "--out", bundle)
        elsewhere = key[:-2] + bytes([key[-2] ^ 1, 1, 0])
        for cause, change in (("twice", "INSERT INTO item SELECT ?, value, sum FROM item WHERE key = ?"),
                              ("misplaced", "UPDATE item SET key = ? WHERE key = ?")):
            change_store(self.copy(bundle, cause) / "excerpt", change, elsewhere, key)
            self.assertRegex(check_bundle(self.place(cause))[1], f"^NOT VERIFIED: .* {cause}$")

    def test_the_bundles_verifier_refuses_a_false_timeline(self) -> None:
        self.add_a_dead_heat()
        bundle = self.place("bundle")
        text("bundle", self.archive, *BLAST, "--out", bundle, "--zone", "+10:00")
        self.assertEqual(check_bundle(bundle), (0, "VERIFIED"))
        rows = rows_of(bundle / "timeline.csv")
        doubted = next(index for index, row in enumerate(rows) if row["in_doubt"] == "1")
        close = next(index for index, row in enumerate(rows) if row["against_previous"] == "cannot tell" and
                     row["gap_least_ns"])
        lies = [(doubted, {"in_doubt": "0", "caution": ""}), (close, {"surely_after_row": str(close)}),
                (close, {"after_all_to_row": str(close)}), (close, {"gap_least_ns": "1", "against_previous": "after"}),
                (0, {"could_be_first": "0"}), (0, {"label": "gas alarm"}), (0, {"name": "another"}),
                (0, {"time": rows[0]["time"] + "+10:00"}), (0, {"time": rows[-1]["time"]}),
                (0, {"time": rows[0]["time"].replace("T18", "T17")}), (0, {"place": "elsewhere"}),
                (0, {"witnesses": "9"}), (0, {"witnessed_within_ns": "1"})]
        for false in [rows[:-1], *([*rows[:index], {**rows[index], **lie}, *rows[index + 1:]] for index, lie in lies)]:
            write_rows(bundle / "timeline.csv", false)
            self.assertRegex(check_bundle(bundle)[1], r"NOT VERIFIED: (row \d+ of )?timeline.csv")

    def test_the_bundles_verifier_refuses_a_false_page(self) -> None:
        bundle = self.place("bundle")
        text("bundle", self.archive, *BLAST, "--out", bundle)
        time, both = rows_of(bundle / "timeline.csv")[0]["time"], ("timeline.html", "README.html")
        blind_spot = re.findall(r"<li>(device [^<]*disk is missing)", (bundle / "README.html").read_text())[0]
        lies = [(both[:1], time, time.replace("T08", "T07"), "row 1 of timeline.html is not that of timeline.csv"),
                (both[:1], "'Could have been the first.'", "'Was the first.'", "timeline.html was altered"),
                (both[1:], "You need not trust", "You can trust", "README.html was altered"),
                (both[1:], " in doubt</dd>", "0 in doubt</dd>", "README.html does not say what timeline.html does"),
                (both, "from 2027-01-15T08:02:20Z", "from 2027-01-15T08:00:20Z", "another span"),
                (both, "roster version 2", "roster version 3", "another authority or root"),
                (both, blind_spot, "All is well", "do not say what is missing")]
        for number, (pages, true, false, cause) in enumerate(lies):
            with self.subTest(cause):
                spoilt = self.copy(bundle, str(number))
                for page in (spoilt / name for name in pages):
                    page.write_text(page.read_text().replace(true, false))
                self.assertRegex(check_bundle(spoilt)[1], f"^NOT VERIFIED: .*{cause}")
