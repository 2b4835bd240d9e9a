"""A dead device is at "Shaft 2 level no. 3". A blast on "level 3" gets no GO."""

from pathlib import Path

from rig import BUILD, Mine, require, run, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=[0], voters=[0, 1, 2])
    for name, place in (("post-3", "Shaft 1 level 3"), ("post-4", "Shaft 2 level no. 3")):
        text("roster", "place", "--mine", mine.authority, name, place)
    mine.install(*range(5))
    mine.start(0, 1, 2, 3)
    asking = (BUILD / "bin/meshtime", "--device", mine.devices[0], "mine", "--within-us", 50000)
    until(lambda: run(*asking, "post-3").returncode == 0, "GO for a sound device")
    answer = run(*asking, "--place", "level 3")
    require(answer.returncode != 0, f"it says GO, and leaves out the dead device: {answer.stdout}")
