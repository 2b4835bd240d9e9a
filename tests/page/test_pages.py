"""The live page against a mine of real processes, and the report of a simulated one."""

import os
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from browser import Browser

LAB = os.environ["MESHTIME_LAB"]
# The name of the side tunnel must stay text.
LAYOUT = "tunnel,from,to,length_m\ndecline,portal,,720\n<i>side,decline@60,,60\n"
ACCIDENT = """mine.vehicles = 1
event = [
  {at_s = 100, do = "burst", devices = [3], stamps_each = 2, within_s = 1},
  {at_s = 100.5, do = "cut", where = "decline@525", for_s = 30},
  {at_s = 200, do = "kill", devices = [25, 26]},
]
"""
END, LEFT, RIGHT = "\ue010", "\ue012", "\ue014"  # As WebDriver writes these keys.
PIXELS = """
  const canvas = document.querySelector('canvas.map');
  const {data} = canvas.getContext('2d').getImageData(0, 0, canvas.width, canvas.height);
  const wanted = new Set((arguments[0] || RAMP).map((colour) => parseInt(colour.slice(1), 16)));
  return data.filter((red, i) => i % 4 === 0 && wanted.has(red << 16 | data[i + 1] << 8 | data[i + 2])).length;
"""
LABELS = """
  const [written, pen] = [[], document.querySelector('#plots canvas').getContext('2d')];
  pen.fillText = (text) => written.push(text);
  dispatchEvent(new Event('resize'));
  requestAnimationFrame(() => arguments[0](written));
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
        self.assertGreater(self.browser.run(PIXELS), 100)

    def open_report(self, more: str = "") -> None:
        self.scenario.write_text(self.scenario.read_text() + more)
        subprocess.run([LAB, "sim", self.scenario, "--out", self.folder / "out"], check=True, capture_output=True)
        self.browser.open((self.folder / "out/report.html").as_uri())

    def test_report(self) -> None:
        self.open_report()
        self.assertRegex(self.browser.text("#verdict"), r"No promise was broken.*27 of 27 devices.* 200 µs is met")
        self.assertRegex(self.browser.text("#cards"), r"Half-width, p99 [\d.]+ µs")
        self.assert_map_is_tight()
        self.assertEqual(self.browser.run("return performance.getEntriesByType('resource').length"), 0)
        self.assertEqual(self.browser.errors(), [])

    def test_a_missed_goal_is_not_healthy(self) -> None:
        self.open_report("disk.sync_ms = 300\nload.stamps_per_s = 1\n")
        self.assertRegex(self.browser.text("#verdict"),
                         r"^Not healthy. No promise was broken. [1-9] of \d+ goals were missed \(.*stamp wait")

    def test_a_death_that_was_ordered_is_not_red(self) -> None:
        self.open_report('event = [{at_s = 120, do = "kill", devices = [26]}]')
        self.assertRegex(self.browser.text("#verdict.good"), r"^Healthy.* 26 of 27 devices are synchronized, 1 off")

    def test_a_mine_that_was_destroyed_is_not_green(self) -> None:
        self.open_report('event = [{at_s = 210, do = "kill"}]')
        self.assertRegex(self.browser.text("#verdict:not(.good)"), r" 0 of 27 devices are synchronized")

    def test_a_report_that_misses_200_us_is_never_green(self) -> None:
        self.open_report("radio.outward_bias_us = 400\n")
        self.assertRegex(self.browser.text("#verdict.warn"), r"^Wider than 200 µs. .* not owed, as the links allow")

    def test_the_tables_of_a_report_fit_a_phone(self) -> None:
        self.open_report(ACCIDENT)
        self.browser.call("/goog/cdp/execute", {"cmd": "Emulation.setDeviceMetricsOverride", "params": {
            "width": 360, "height": 700, "deviceScaleFactor": 1, "mobile": False}})
        self.browser.click("#figures summary")
        edges = self.browser.run(
            "return [...document.querySelectorAll('table')].map((table) => table.getBoundingClientRect().right)")
        self.assertEqual(len(edges), 3)
        self.assertLessEqual(max(edges), 360)

    def test_report_of_an_accident_by_touch_and_keyboard(self) -> None:
        self.open_report(ACCIDENT)
        page = self.browser
        self.assertRegex(page.text("#verdict"), r"^(Healthy|Wider than 200 µs).* of 28 devices are synchronized, 2 off")
        self.assertRegex(page.text("#events"), r"100 s burst lab-3 Show 100.5 s 130.5 s cut decline@525 Show")
        self.assertLessEqual({"burst", "cut", "kill"}, set(page.call("/execute/async", {"script": LABELS, "args": []})))
        self.assertGreater(page.run(PIXELS, ["#ff5fd2"]), 20, "dead devices")

        page.press("canvas.map", END)
        self.assertRegex(page.text(".readout"), r"^lab-27 at \S+@\d+, a vehicle")
        page.press("canvas.map", LEFT)
        self.assertRegex(page.text(".readout"), r"^lab-26 at <i>side@60.*: off")
        page.tap("#events button")
        self.assertRegex(page.text("#when-text"), r"^at 10\d s")
        self.assertRegex(page.text(".readout"), r"^lab-26 .*: synchronized")
        page.press("#when", END)
        at_end = page.text("#when-text")
        page.tap("#plots canvas")
        self.assertNotEqual(page.text("#when-text"), at_end)
        page.wait_for("#plots .key", r"median \d")
        self.assertEqual(page.run("return getComputedStyle(document.querySelector('i')).printColorAdjust"), "exact")
        self.assertEqual(page.errors(), [])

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
        page.wait_for("#verdict", r"^Healthy. 27 of 27 devices are synchronized. 200 µs is met")
        self.assert_map_is_tight()

        page.type("#device", "7")
        self.assertRegex(page.text(".readout"), r"^lab-7 at decline@210")
        page.press("canvas.map", RIGHT)
        self.assertEqual(page.run("return document.querySelector('#device').value"), "8")
        page.type("#event", "<b>gas</b>")
        page.click("#stamp button")
        page.wait_for("#log", r'lab-8 stamped "<b>gas</b>" between 20\S+\d and 20\S+\d .*not UTC')
        subprocess.run(["bash", "-ec", page.run("return document.querySelector('#log code').textContent")], check=True,
                       cwd=self.folder, env={"PATH": f"{Path(LAB).parent}:{os.defpath}"}, capture_output=True)

        page.type("#for", "3600")
        page.click("#lie button")
        page.wait_for("#cards", r"Flagged 1")
        page.wait_for(".readout", r"^lab-8 .*faulty, flagged")
        page.wait_for("#verdict", r"^Not healthy.*1 faulty.* Flagged: lab-8\.")
        page.tap("#lies button")
        page.wait_for("#cards", r"Flagged 0")

        page.type("#place", "decline@525")
        page.click("#cut button")
        page.wait_for("#cards", r"Groups / parts \d / 2")
        self.assertRegex(page.text("#verdict"), r"^Not healthy. The mine is split into 2 parts")
        page.wait_for("#cards", r"Groups / parts 2 / 2")
        page.click("#cuts button")
        page.wait_for("#cards", r"Groups / parts 1 / 1")
        self.assertEqual(page.errors(), [])

        page.type("#place", "<i>side@9000")
        page.click("#cut button")
        page.wait_for("#log .bad", r"<i>side")

        os.kill(int((self.folder / "mine/devices/26/pid").read_text()), signal.SIGKILL)
        page.wait_for("#verdict", r"^Not healthy. 26 of 27 devices are synchronized, 1 off.* Off: lab-26\.")

        lab.send_signal(signal.SIGSTOP)
        try:
            page.wait_for("#link", "^Not live")
            self.assertRegex(page.text("#verdict"), r"^Unknown")
        finally:
            lab.send_signal(signal.SIGCONT)
        page.wait_for("#link", "^live")
        page.wait_for("#verdict", r"^Not healthy")

        lab.terminate()
        self.assertEqual(lab.wait(), 0)
        page.wait_for("#link", "does not answer")
        self.assertRegex(page.text("#verdict"), r"^Unknown")
        page.click("#cut button")
        page.wait_for("#log .warn", r"^Unknown: the lab did not answer, so the order \(cut\) may")
