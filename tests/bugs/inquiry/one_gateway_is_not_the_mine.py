"""A mine with two gateways is collected again and again while it stamps, and is never at fault.

One gateway's archive is never called sound, nor is its bundle, and an old backup of the other is no cure.
A clean stop then leaves no open tail.
"""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import BUILD, Mine, archived, ask, require, run, text, until


def case(folder: Path) -> None:
    mine, whole = Mine(folder, 6, reach=3, gateways=[0, 5]), folder / "whole"
    mine.settle()
    time.sleep(10)
    with mine.paused(5):
        backup = shutil.copytree(mine.archives[5], folder / "backup")
    backed_up = time.monotonic()

    def stamp() -> None:
        for number in range(150):
            mine.stamp(number % 6, f"event {number}")
            time.sleep(0.1)

    with ThreadPoolExecutor() as pool:
        stamping = pool.submit(stamp)
        while not stamping.done():
            text("collect", folder / "surface", mine.archives[0], mine.archives[5])
            text("collect", folder / "walked", *mine.devices[1:5], "--key", mine.collector)
            for each in (mine.archives[0], folder / "surface", folder / "walked"):
                done = run(BUILD / "bin/meshtime", "audit", each)
                require(done.returncode == 0, f"a sound mine is at fault:\n{done.stdout}{done.stderr}")
        stamping.result()
    until(lambda: archived(mine.archives[0]), "an upload")
    require(not ask("audit", mine.archives[0])["sound"], "one gateway of two is called sound")
    run(BUILD / "bin/meshtime", "bundle", mine.archives[0], "--out", folder / "bundle")
    require("1 of 2 gateways" in (folder / "bundle/README.html").read_text(), "the bundle does not say what was read")
    checked = run("env", "-C", folder / "bundle", "/usr/bin/python3", "-B", "-m", "verifier.bundle", ".").stdout
    require("VERIFIED, BUT INCOMPLETE" in checked and "gateway, device 5" in checked, checked)

    time.sleep(max(0, backed_up + 35 - time.monotonic()))
    mine.stamp(1, "late")
    until(lambda: "late" in archived(mine.archives[0]), "the last upload")
    text("collect", folder / "stale", mine.archives[0], backup)
    require(ask("audit", folder / "stale")["missing_gateways"] == 1, "an old backup counts as its gateway's archive")
    run(BUILD / "bin/meshtime", "bundle", folder / "stale", "--out", folder / "later")
    checked = run("env", "-C", folder / "later", "/usr/bin/python3", "-B", "-m", "verifier.bundle", ".").stdout
    require("VERIFIED, BUT INCOMPLETE" in checked and "ends before the rest" in checked, checked)

    text("collect", whole, *mine.devices, mine.archives[0], mine.archives[5], "--key", mine.collector)
    running = ask("audit", whole)
    require(running["sound"] and not running["uncovered"], f"running devices gave no dated heads: {running}")
    mine.stop(how=signal.SIGTERM)
    mine.start()
    mine.settle()
    text("collect", whole, *mine.devices, "--key", mine.collector)
    again = ask("audit", whole)
    require(again["sound"] and not again["uncovered"], f"a clean stop left an open tail: {again}")
    mine.stop(2)
    mine.start(2)
    mine.settle()
    text("collect", whole, *mine.devices, "--key", mine.collector)
    tails = [(each["device"], bool(each["before_ns"])) for each in ask("audit", whole)["uncovered"]]
    require(tails == [(2, True)], f"a kill should leave one tail, up to the next start: {tails}")
