"""The feeds are lost, and minutes later every device stamps at nearly one instant. Then the mine is cut in two.

Right: each row has its mesh time and that one's width, no time contradicts an order, and the doubt about UTC is told.
"""

import itertools
import json
from pathlib import Path

from rig import SOURCE, Simulation, require, rows, run, text
from rig.archives import command

SCENARIO = """layout = "tunnel.csv"
duration_s = 400
settle_s = 90
anchor = {where = "portal", devices = 3}
event = [{at_s = 100, do = "anchor_down"}, {at_s = 300, do = "burst", stamps_each = 1, within_s = 0.01},
         {at_s = 310, do = "cut", where = "main@600"}, {at_s = 380, do = "burst", stamps_each = 3, within_s = 0.01}]
"""


def case(folder: Path) -> None:
    (folder / "tunnel.csv").write_text("tunnel,from,to,length_m\nmain,portal,,900\n")
    (folder / "mine.toml").write_text(SCENARIO)
    Simulation(folder / "mine.toml", folder / "mine", "--keep-disks")
    archive, table = folder / "archive", folder / "timeline.csv"
    text("collect", archive, folder / "mine/devices", "--roster", folder / "mine/roster")
    truth = {row["id"]: int(row["true_ns"]) for row in rows(folder / "mine/stamps.csv") if row["issued_ns"]}
    for step in ("collect", "reconcile"):
        if step == "reconcile":
            text(step, archive)
        summary = json.loads(command("timeline", archive, "--csv", table, "--json").stdout)
        listed = [row for row in rows(table) if row["earliest_ns"] and row["in_doubt"] == "0"]
        later = [(a, b) for a, b in itertools.pairwise(listed) if b["against_previous"] == "after"]
        later += [(a, b) for a, b in itertools.permutations(listed[-100:], 2) if a["group"] == b["group"] != ""
                  and int(a["group_latest_ns"]) < int(b["group_earliest_ns"])]
        back = [b["row"] for a, b in later if b["time"][:29] < a["time"][:29]]
        assert len(later) > 100, len(later)
        require(not back, f"after {step}, these rows are proven later and show an earlier time: {back}")
        doubt = summary["utc_doubt"]
        for row in listed:
            half_width, off = int(row["half_width_ns"]), truth[row["id"]] - int(row["time_ns"])
            require(half_width <= int(row["latest_ns"]) - int(row["earliest_ns"]) + 2, f"the width is another's: {row}")
            require(abs(off) <= half_width if row["utc"] else
                    not row["true_earliest_ns"] or int(doubt["least_ns"]) <= off <= int(doubt["most_ns"]),
                    f"true time is {off} ns from {row}, and the doubt is {doubt}")
    require("for UTC" in command("timeline", archive).stderr, "the doubt about UTC is not told")
    text("seal", archive)
    text("bundle", archive, "--from", listed[0]["earliest_ns"], "--out", folder / "bundle")
    done = run("env", "-C", SOURCE, "/usr/bin/python3", "-B", "-m", "verifier.bundle", folder / "bundle")
    require(done.returncode == 0, f"the second verifier finds other times: {done.stdout[-500:]}")
