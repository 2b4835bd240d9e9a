"""The timeline's page, in headless Chromium."""

import base64
import json
import re
from collections.abc import Callable
from typing import Any

from browser import Browser
from case import BLAST, HERE, PAGE_DATA, Case
from mine import BUILD, ask, run, text

ROWS = "return [...document.querySelectorAll('tr.row')].map((row) => row.innerText)"


class Page(Case):
    def setUp(self) -> None:
        self.browser = Browser()
        self.addCleanup(self.browser.close)

    def show(self, *words: object, change: Callable[[Any], None] = lambda data: None) -> list[dict[str, str]]:
        page = self.place("page.html")
        rows = self.timeline(self.archive, *words, "--html", page)
        data = json.loads(PAGE_DATA.findall(page.read_text())[0])
        change(data)
        page.write_text(PAGE_DATA.sub(lambda _: json.dumps(data).replace("<", "\\u003c"), page.read_text()))
        self.browser.open(page.as_uri())
        return rows

    def numbers(self) -> set[int]:
        return {int(row.split()[0].replace(",", "")) for row in self.browser.run(ROWS)}

    def tearDown(self) -> None:
        self.assertEqual(self.browser.errors(), [])

    def choose(self, rows: list[dict[str, str]], device: str) -> None:
        name = next(row["name"] for row in rows if row["device"] == device) or f"device {device}"
        self.browser.click(f"#device option[value='{name}']")

    def test_the_top_says_what_it_covers_what_is_missing_and_what_was_first(self) -> None:
        rows = self.show(*BLAST)
        facts = self.browser.text("#facts")
        self.assertIn(text("audit", self.archive).split("\nSOUND")[1].splitlines()[0], facts)
        self.assertRegex(facts, "Archive .*archive .*Span from 2027-01-15T08:02:20Z .*Devices all Authority \\w{64}")
        self.assertRegex(self.browser.text("#missing"), "in doubt.*its own disk is missing")
        firsts = {row["row"] for row in rows if row["could_be_first"] == "1" and row["in_doubt"] == "0"}
        self.assertEqual(set(re.findall(r"row (\d+)", self.browser.text("#first"))), firsts)
        for row, shown in zip(rows, self.browser.run(ROWS), strict=True):
            for wanted in (row["time"][11:26], row["name"], "as claimed" if row["in_doubt"] == "1" else "not UTC"):
                self.assertIn(wanted, shown)
        self.assertIn("In doubt (flagged): its device was accused of a faulty clock", self.browser.text("tr.caution"))
        self.assertRegex(self.browser.text("tr.axis .plot"), r"^.*0 \+[\d.]+ .?s")

    def test_prompt_witnesses_with_no_survey_are_not_called_late(self) -> None:
        def unsurveyed(data: Any) -> None:
            for row in data["rows"]:
                for column, cell in (("issuers_word", "1"), ("witnesses", "2"), ("witnessed_within_ns", "1000")):
                    row[data["columns"].index(column)] = cell

        self.show(*BLAST, change=unsurveyed)
        self.assertIn("no survey shows", self.browser.text("#missing"))
        self.assertNotIn("five seconds", self.browser.text("#missing"))

    def test_it_names_the_first_of_each_device(self) -> None:
        rows = [row for row in self.show() if row["time"] and row["in_doubt"] == "0"]
        for device in {row["device"] for row in rows}:
            self.choose(rows, device)
            own = {row["row"]: row["id"] for row in rows if row["device"] == device}
            [first] = re.findall(r"the first was row (\d+) ", self.browser.text("#first"))
            for rival in {min(own, key=int), max(own, key=int)} - {first}:
                self.assertEqual(ask("compare", own[first], own[rival], "--archive", self.archive)["order"], "before")

    def test_it_names_the_pairs_that_cannot_be_ordered_and_shows_only_what_is_asked_for(self) -> None:
        self.add_a_dead_heat()
        rows = self.show(*BLAST)
        close = [int(row["row"]) for row in rows if row["against_previous"] == "cannot tell" and row["basis"]]
        self.assertIn(f"{close[0] - 1} and {close[0]}", self.browser.text("#unordered"))
        self.assertRegex(self.browser.text(f"#row{close[0]}"), rf"Cannot be ordered against rows? .*{close[0] - 1}\.")
        self.browser.click("#only option[value=unordered]")
        self.assertLessEqual({*close, *(number - 1 for number in close)}, self.numbers())
        self.assertLess(len(self.numbers()), len(rows))
        self.assertLess({int(row["row"]) for row in rows if row["in_doubt"] == "1"}, self.numbers())
        self.assertIn("Any event that is in doubt or has no time may have been earlier", self.browser.text("#first"))
        device = rows[close[0] - 1]["device"]
        wanted = {number for number in self.numbers() if rows[number - 1]["device"] == device}
        self.choose(rows, device)
        self.assertEqual(self.numbers(), wanted, "its rows are held against those of every device")
        self.assertIn("an event that is not shown, and no proven order", self.browser.text("#unordered"))
        self.assertRegex(self.browser.text("#unordered"), r"may have been earlier as they are in doubt.* They are row")
        self.assertRegex(self.browser.text("#unordered"), rf"They are .*row {close[0] - 1} \(.*\) and row {close[0]}\b")
        self.choose(rows, rows[close[0] - 2]["device"])
        self.assertRegex(self.browser.text(f"#row{close[0] - 1} .order"), rf"Not shown to be before rows? .*{close[0]}")
        self.assertNotIn("came before", " ".join(self.browser.run(ROWS)))
        self.browser.click("#device option[value='']")
        self.browser.click("#only option[value=doubt]")
        self.assertEqual(self.numbers(), {int(row["row"]) for row in rows if row["in_doubt"] == "1"})

    def test_an_order_between_ranges_that_overlap_shows_the_ranges_that_it_rests_on(self) -> None:
        scenario, mine, self.archive = map(self.place, ("toml", "mine", "archive"))
        # So few stamps get no dense trails, and on so rough a crystal the others prove less than the group does.
        scenario.write_text(f'duration_s = 200\nsettle_s = 90\nlayout = "{HERE / "drive.csv"}"\n'
                            'oscillator = {shock_ppm = 5, wander_ppb_s = 200}\n'
                            'event = [{at_s = 100, do = "cut", where = ["drive@315"]}, {at_s = 190, do = "burst", '
                            'where = "drive@300", radius_m = 300, stamps_each = 2, within_s = 0.02}]')
        run(BUILD / "bin/meshtime-lab", "sim", scenario, "--keep-disks", "--threads", 2, "--out", mine)
        text("collect", self.archive, mine / "devices", "--roster", mine / "roster")
        rows = self.show("--from", "2027-01-15T08:02:32Z", "--to", "08:02:35Z")
        pairs = [(above, row) for above, row in zip(rows, rows[1:]) if row["against_previous"] == "after"
                 and int(row["earliest_ns"] or 2**63) < int(above["latest_ns"] or 0) and row["basis"] == "group"]
        self.assertTrue(pairs)
        for above, row in pairs:
            self.assertIn("by their group's clock", self.browser.text(f"#row{row['row']} .order"))
            (start, half), (later, its_half) = (
                map(float, re.findall(r":([\d.]+) ± ([\d.]+) µs, group", self.browser.text(f"#row{each['row']}"))[0])
                for each in (above, row))
            self.assertLess(start * 1e6 + half - 2, later * 1e6 - its_half + 2)

    def test_a_reading_is_shown_as_text_and_the_doubt_about_utc_once(self) -> None:
        def change(data: Any) -> None:
            at = data["columns"].index
            for row, reading in zip(data["rows"], (r"CH\xe2\x82\x84 2%", r"\xe2\x80\xae54", r"\xe2\x82\xff")):
                row[at("data_text")], row[at("in_doubt")] = reading, "0"
                row[at("true_earliest_ns")], row[at("true_latest_ns")] = (
                    str(int(row[at("time_ns")]) + ms * 10**6) for ms in (-4, 16))

        self.show(*BLAST, change=change)
        self.assertRegex(self.browser.text("#rows"), r"Data: CH₄ 2% .*Data: \\xe2\\x80\\xae54 .*Data: \\xe2\\x82\\xff")
        self.assertIn("3 of these events. For UTC, add between −4 ms and +16 ms", self.browser.text("#utc"))

    def test_a_line_break_is_a_space_and_a_possible_retry_has_no_utc(self) -> None:
        def change(data: Any) -> None:
            row, at = data["rows"][0], data["columns"].index
            row[at("data_text")], row[at("in_doubt")], row[at("no_later_than")] = r"CO\x0945 a\x5cb\x0a", "0", "1"
            row[at("true_earliest_ns")] = row[at("true_latest_ns")] = row[at("time_ns")]

        self.show(*BLAST, change=change)
        self.assertRegex(self.browser.text("#row1"), r"No later than .*Data: CO 45 a\\b(?!\\)")
        self.assertEqual(self.browser.text("#utc"), "")

    def test_jump_takes_the_times_that_are_printed_and_back_keeps_the_filter(self) -> None:
        row = self.show("--zone", "+10:00")[400]
        self.browser.type("#time", row["time"])
        self.browser.click("#jump")
        printed = self.browser.text(f"#row{row['row']} .time")
        for typed in (printed, printed.split(" 2027")[0], f"{row['time']}+10:00",
                      row["time"].replace("T18", "T08") + "Z"):
            self.browser.click("#earlier")
            self.browser.type("#time", typed)
            self.browser.click("#jump")
            self.assertEqual(self.browser.text(".found td"), row["row"], typed)
        self.choose([row], row["device"])
        shown = self.numbers()
        self.browser.open("about:blank")
        for step in ("/back", "/refresh"):
            self.browser.call(step, {})
            self.assertEqual(self.numbers(), shown)
            self.assertEqual(self.browser.run("return document.querySelector('#device').value"), row["name"])

    def test_a_hundred_thousand_events_are_filtered_and_searched_a_screenful_at_a_time(self) -> None:
        def swell(data: Any) -> None:
            sample = next(row for row in (dict(zip(data["columns"], each)) for each in data["rows"]) if row["time"])
            data["rows"] = [[*{**sample, "label": "<b>gas</b> alarm" if number % 1000 == 7 else "",
                               "time": f"2027-01-15T09:{number // 6000:02}:{number % 6000 / 100:012.9f}",
                               "surely_after_row": str(number), "after_own_row": "", "unordered_with": ""}.values()]
                            for number in range(100_000)]

        self.show(*BLAST, change=swell)
        self.assertEqual(self.browser.text("#shown"), "Showing 1 to 200 of the 100,000 events.")
        self.assertRegex(self.browser.text("#more"), "^99,800 more rows follow")
        self.browser.click("#more")
        self.assertEqual(self.browser.text("#shown"), "Showing 201 to 400 of the 100,000 events.")
        self.browser.type("#time", "9:10:00.5")
        self.browser.click("#jump")
        self.assertRegex(self.browser.text(".found"), "^60,051 09:10:00.500000")
        self.browser.type("#label", "GAS")
        self.assertEqual(len(self.browser.run(ROWS)), 100)
        self.assertIn("the first was row 8 (\"<b>gas</b> alarm", self.browser.text("#first"))

    def test_it_filters_by_device_fits_a_phone_and_prints_on_a4(self) -> None:
        rows = self.show()
        pdf = self.browser.call("/goog/cdp/execute", {"cmd": "Page.printToPDF", "params": {"preferCSSPageSize": True}})
        self.assertRegex(base64.b64decode(pdf["data"]), rb"/MediaBox \[0 0 59\d[.\d]* 84\d")
        self.assertEqual(self.browser.run("return document.querySelector('#printed').textContent"),
                         f"Printed here: all {len(rows):,} events.")
        self.choose(rows, rows[0]["device"])
        self.assertEqual(len(self.browser.run(ROWS)), sum(row["device"] == rows[0]["device"] for row in rows))
        phone = {"width": 390, "height": 800, "deviceScaleFactor": 1, "mobile": True}
        self.browser.call("/goog/cdp/execute", {"cmd": "Emulation.setDeviceMetricsOverride", "params": phone})
        self.assertEqual(self.browser.run("return document.documentElement.scrollWidth"), 390)

        text("bundle", self.archive, *BLAST, "--out", self.place("bundle"))
        self.browser.open((self.place("bundle") / "README.html").as_uri())
        self.assertEqual(self.browser.run("return document.documentElement.scrollWidth"), 390)
        self.assertRegex(self.browser.text("body"), "Span from 2027-01-15T08:02:20Z .*its own disk is missing")
