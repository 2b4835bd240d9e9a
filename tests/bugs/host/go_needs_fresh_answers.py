"""A controller beyond another gateway gets a GO and gives its status, and neither from the moment that it dies."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import BUILD, Mine, require, run, until


def case(folder: Path) -> None:
    mine = Mine(folder, 12, gateways=[0, 11])
    mine.settle()

    def asked(*words: object) -> "subprocess.CompletedProcess[str]":
        return run(BUILD / "bin/meshtime", "--device", mine.devices[0], *words)

    def stoppers() -> dict[str, str]:
        said = json.loads(asked("mine", "--place", "anywhere", "--within-us", 1_000_000, "--json").stdout)
        return {each["name"]: each["why_not"] for each in said["devices"] if not each["go"]}

    until(lambda: not stoppers(), "a GO")
    with mine.paused(7):
        require(stoppers() == {"post-7": "it did not answer"}, "a frozen device does not stop the blast, or not alone")
    until(lambda: not stoppers(), "a GO again")
    began = time.monotonic()
    require(not stoppers() and time.monotonic() < began + 5, "a sound mine waits for its GO")
    with ThreadPoolExecutor(40) as pool:
        reasons = {why for said in pool.map(lambda _: stoppers(), range(40)) for why in said.values()}
    require(all("ration" in why for why in reasons), f"a crowd of askers is told that {reasons}")

    far = json.loads(asked("status", "--of", "post-8", "--json").stdout)
    require((far["name"], far["status"]) == ("post-8", "synchronized") and far["terms"], f"its status is {far}")
    require([each["name"] for each in far["neighbours"]] == [f"post-{number}" for number in (5, 6, 7, 9, 10, 11)],
            f"its neighbours are {far['neighbours']}")
    require("post-11" in asked("neighbours", "--of", 8).stdout, "`neighbours --of` does not list them")
    require(asked("status", "--of", "post-80").returncode == 2, "a slip in the name is not refused")

    mine.stop(8)
    require(list(stoppers()) == ["post-8"], "a dead device does not stop the blast, or not alone")
    gone = asked("status", "--of", "post-8")
    require(gone.returncode == 1 and "did not answer. Its last report came" in gone.stderr, f"it says {gone.stderr}")
