"""An alarm is retired while a Python consumer is away. It comes back with its cursor, and follows the archive.

The command says at once that events are left out. The consumer must be warned too, though the mine stays quiet.
With CONTROL=1 another event comes.
"""

import os
import subprocess
import sys
from pathlib import Path

import meshtime
from rig import BUILD, Mine, archived, confirmed, eventually, run, text, until

CONSUMER = "import meshtime, sys; list(meshtime.events(sys.argv[1], sys.argv[2], follow=True))"


def case(folder: Path) -> None:
    mine = Mine(folder, 4, gateways=[0])
    mine.settle()
    archive, said = mine.archives[0], folder / "said"
    for label in ("reading", "gas alarm"):
        mine.stamp(2, label)
        until(lambda: label in archived(archive), "the archive")
    cursor = list(meshtime.events(archive))[0]["cursor"]
    text("segments", "mend", archive)
    text("segments", "retire", archive, confirmed(folder / "shelf"), "--keep-days", 0)
    until(lambda: "left out" in run(BUILD / "bin/meshtime", "events", archive, "--after", cursor).stderr,
          "the command's warning")

    with said.open("wb") as errors:
        subprocess.Popen([sys.executable, "-c", CONSUMER, archive, cursor], stderr=errors)
    if os.environ.get("CONTROL") == "1":
        mine.stamp(2, "later")
    eventually(30, lambda: "left out" in said.read_text(), "the consumer is not told that events are left out")
