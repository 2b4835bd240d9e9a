"""A counter steps, its device stamps, and the power fails before anybody notices. Its witnesses' bounds hold."""

from pathlib import Path

from _tunnel import collected
from rig import ask, require, rows, text


def case(folder: Path) -> None:
    archive, stamps = collected(folder, 300, """
        {at_s = 150, do = "clock_fault", devices = [5], step_us = -5000, for_s = 1},
        {at_s = 150.01, do = "burst", devices = [5], stamps_each = 2, within_s = 0.01},
        {at_s = 150.3, do = "kill", for_s = 20}""")
    assert stamps
    text("timeline", archive, "--csv", table := folder / "timeline.csv")
    listed = {row["id"]: row for row in rows(table)}
    for stamp in stamps:
        said = ask("verify", stamp["id"], "--archive", archive)["neighbours"]
        for edges, scale in ((said, ""), (said, "true_"), (listed[stamp["id"]], "witnessed_true_")):
            require(int(edges[f"{scale}earliest_ns"]) <= int(stamp["true_ns"]) <= int(edges[f"{scale}latest_ns"]),
                    f"the neighbours' bounds miss the event: {edges}")
