"""`meshtime-lab plan`, and what the other commands make of its files."""

import contextlib
import csv
import json
import os
from pathlib import Path

from browser import Browser
from mine import BUILD, SOURCE, FolderTest, must, run, text

LAB = BUILD / "bin/meshtime-lab"
# As a spreadsheet saves them, with names that must stay text.
LINES = ("\ufeffOur mine\r\nTunnel;Easting;Northing;RL\r\ndecline;0;0;0\r\ndecline;1197,2;0;-150\r\n"
         "=cmd|<i>;598,6;0;-75\r\n=cmd|<i>;598,6;310;-75\r\n")
SENSORS = "name,place,stamps_per_s\n=1+1,decline@1100,0.4\n</script><b>gas,decline@300,0.2\n"


class PlanTest(FolderTest):
    def plan(self, name: str, *options: object) -> list[object]:
        return [LAB, "plan", self.write("lines.csv", LINES), "--sensors", self.write("sensors.csv", SENSORS),
                "--out", self.folder / name, *options]

    def test_the_simulator_bears_the_predictions_out(self) -> None:
        self.assertIn("Predicted, in calm", must(*self.plan("simulated")))
        out = self.folder / "simulated"
        said = must(LAB, "sim", out / "scenario.toml", "--set=duration_s=240", "--set=settle_s=120", "--threads=1",
                    "--quiet", "--out", out / "sim")
        self.assertRegex(said, r"200 us +met")
        self.assertNotRegex(said, "MISS|goals")
        predicted, simulated = (json.loads((out / name).read_text()) for name in ("plan.json", "sim/report.json"))
        for figure in ("half_width_p99_us", "current_p50_ma"):
            self.assertAlmostEqual(predicted[figure] / simulated[figure], 1, delta=0.2, msg=figure)

    def test_the_spreadsheet_enrols_once_it_has_keys_and_is_never_overwritten(self) -> None:
        must(*self.plan("enrolled"))
        sheet = self.folder / "enrolled/roster.csv"
        rows = list(csv.DictReader(sheet.read_text().splitlines()))
        self.assertIn("'=1+1", [row["sensors"] for row in rows])
        self.assertFalse([row for row in rows if row["place"][0] in "=+-@"])
        for number, row in enumerate(rows):
            row["key"] = json.loads(text("--device", self.folder / f"d{number}", "roster", "keygen", "--json"))["key"]
        with sheet.open("w") as file:
            writer = csv.DictWriter(file, list(rows[0]))
            writer.writeheader()
            writer.writerows(rows)
        text("roster", "init", "--mine", self.folder / "mine")
        said = text("roster", "enrol", "--mine", self.folder / "mine", "--csv", sheet)
        self.assertIn(f"Enrolled devices 0 to {len(rows) - 1}", said)
        again = run(*self.plan("enrolled"))
        self.assertEqual((again.returncode, rows[0]["key"] in sheet.read_text()), (2, True))

    def test_a_demand_that_cannot_be_met_is_a_no(self) -> None:
        done = run(*self.plan("refused", "--years=9"))
        self.assertEqual(done.returncode, 1)
        self.assertIn("no plan meets the demand", done.stderr)
        self.assertFalse((self.folder / "refused").exists())

    def test_the_page_shows_the_map_the_figures_and_the_weak_spots(self) -> None:
        must(*self.plan("page"))
        page = self.enterContext(contextlib.closing(Browser()))
        page.open((self.folder / "page/plan.html").as_uri())
        self.assertRegex(page.text("#cards"), r"predicted half-width, p99 [\d.]+ µs")
        self.assertRegex(page.text("#weak-spots"), r"1\. A fall between lab-\d+ \(decline at \d+ m\)")
        self.assertIn("with sensors: 2", page.text("#map-key"))
        picked = page.run("""const canvas = document.querySelector('#map'); const said = new Set();
            for (let x = 0; x < canvas.clientWidth; x += 20) for (let y = 0; y < canvas.clientHeight; y += 40) {
              canvas.onclick({offsetX: x, offsetY: y}); said.add(document.querySelector('#picked').innerText); }
            return [...said].join()""")
        self.assertIn("Sensors: </script><b>gas.", picked)
        if pictures := os.environ.get("MESHTIME_PICTURES"):
            page.photograph(Path(pictures, "plan.png"))
        self.assertEqual(page.errors(), [])

    def test_layout_refuses_a_mine_with_no_links(self) -> None:
        done = run(LAB, "layout", SOURCE / "scenarios/decline-fall.toml", "--set=mine.range_m=20")
        self.assertEqual(done.returncode, 2)
        self.assertIn("has no links", done.stderr)
