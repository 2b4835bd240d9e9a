"""The live page against a mine of real processes, and the report of a simulated one."""

import os
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from browser import Browser

LAB = os.environ["MESHTIME_LAB"]
# The name of the side tunnel must stay text.
LAYOUT = "tunnel,from,to,length_m\ndecline,portal,,720\n<i>side,decline@60,,60\n"
TIGHT_PIXELS = """
  const canvas = document.querySelector('canvas.map');
  const {data} = canvas.getContext('2d').getImageData(0, 0, canvas.width, canvas.height);
  const ramp = new Set(RAMP.map((colour) => parseInt(colour.slice(1), 16)));
  return data.filter((red, i) => i % 4 === 0 && ramp.has(red << 16 | data[i + 1] << 8 | data[i + 2])).length;
"""


class Pages(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.folder / "small.csv").write_text(LAYOUT)
        self.scenario = self.folder / "small.toml"
        self.scenario.write_text('layout = "small.csv"\nduration_s = 240\nsettle_s = 200\n')
        self.browser = Browser()
        self.addCleanup(self.browser.close)

    def assert_map_is_tight(self) -> None:
        self.browser.call("/execute/async", {"script": "requestAnimationFrame(arguments[0])", "args": []})
        self.assertGreater(self.browser.run(TIGHT_PIXELS), 100)

    def test_report(self) -> None:
        subprocess.run([LAB, "sim", self.scenario, "--out", self.folder / "out"], check=True, capture_output=True)
        self.browser.open((self.folder / "out/report.html").as_uri())
        self.assertEqual(self.browser.text("#verdict"), "No promise broken")
        self.assertRegex(self.browser.text("#cards"), r"Half-width, p99 [\d.]+ µs")
        self.assert_map_is_tight()
        self.assertEqual(self.browser.run("return performance.getEntriesByType('resource').length"), 0)
        self.assertEqual(self.browser.errors(), [])

    def start_mine(self) -> "subprocess.Popen[bytes]":
        lab = self.enterContext(subprocess.Popen(
            [LAB, "up", self.scenario, "--dir", self.folder / "mine", "--speed", "10", "--quiet"]))
        self.addCleanup(lab.terminate)
        address = self.folder / "mine/url"
        while not (address.exists() and address.read_text().endswith("\n")):
            self.assertIsNone(lab.poll())
            time.sleep(0.05)
        self.browser.open(address.read_text().strip())
        return lab

    def test_live_page(self) -> None:
        lab = self.start_mine()
        page = self.browser
        page.wait_for("#cards", r"Running 27 Synchronized 100 %")
        self.assert_map_is_tight()

        page.type("#device", "8")
        page.type("#event", "<b>gas</b>")
        page.click("#stamp button")
        page.wait_for("#log", r'Device 8 stamped "<b>gas</b>" at 20\S+ ± \d+ µs')

        page.type("#for", "3600")
        page.click("#lie button")
        page.wait_for("#cards", r"Flagged 1")

        page.type("#place", "decline@525")
        page.click("#cut button")
        page.wait_for("#cards", r"Groups / parts 2 / 2")
        page.click("#cuts button")
        page.wait_for("#cards", r"Groups / parts 1 / 1")
        self.assertEqual(page.errors(), [])

        page.type("#place", "<i>side@9000")
        page.click("#cut button")
        page.wait_for("#log .bad", r"<i>side")

        lab.terminate()
        self.assertEqual(lab.wait(), 0)
        page.wait_for("#link", "does not answer")
