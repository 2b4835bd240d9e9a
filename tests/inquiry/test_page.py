"""The timeline's page, in headless Chromium."""

import base64
import json
import re
from collections.abc import Callable
from typing import Any

from browser import Browser
from case import BLAST, Case
from mine import text

DATA = re.compile(r'(?<=<script id="data" type="application/json">)[^<]*')
ROWS = "return [...document.querySelectorAll('tr.row')].map((row) => row.innerText)"


class Page(Case):
    def setUp(self) -> None:
        self.browser = Browser()
        self.addCleanup(self.browser.close)

    def show(self, *words: object, change: Callable[[Any], None] = lambda data: None) -> list[dict[str, str]]:
        page = self.place("page.html")
        rows = self.timeline(self.archive, *words, "--html", page)
        data = json.loads(DATA.findall(page.read_text())[0])
        change(data)
        page.write_text(DATA.sub(lambda _: json.dumps(data).replace("<", "\\u003c"), page.read_text()))
        self.browser.open(page.as_uri())
        return rows

    def tearDown(self) -> None:
        self.assertEqual(self.browser.errors(), [])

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

    def test_a_hundred_thousand_events_are_filtered_and_searched_a_screenful_at_a_time(self) -> None:
        def swell(data: Any) -> None:
            sample = next(row for row in data["rows"] if row[2])
            data["rows"] = [[sample[0], "<b>gas</b> alarm" if number % 1000 == 7 else "",
                             f"2027-01-15T09:{number // 6000:02}:{number % 6000 / 100:012.9f}", *sample[3:9],
                             number, number, *sample[11:]] for number in range(100_000)]

        self.show(*BLAST, change=swell)
        self.assertEqual(self.browser.text("#shown"), "Showing 1 to 200 of the 100,000 events.")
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
        self.browser.click(f"#device option[value='{rows[0]['device']}']")
        self.assertEqual(len(self.browser.run(ROWS)), sum(row["device"] == rows[0]["device"] for row in rows))
        phone = {"width": 390, "height": 800, "deviceScaleFactor": 1, "mobile": True}
        self.browser.call("/goog/cdp/execute", {"cmd": "Emulation.setDeviceMetricsOverride", "params": phone})
        self.assertEqual(self.browser.run("return document.documentElement.scrollWidth"), 390)

        text("bundle", self.archive, *BLAST, "--out", self.place("bundle"))
        self.browser.open((self.place("bundle") / "README.html").as_uri())
        self.assertEqual(self.browser.run("return document.documentElement.scrollWidth"), 390)
        self.assertRegex(self.browser.text("body"), "Span from 2027-01-15T08:02:20Z .*its own disk is missing")
