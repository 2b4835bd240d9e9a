"""A destroyed device is retired by a clock that is five minutes slow. Its last stamps still verify."""

import datetime
import time
from pathlib import Path

from rig import BUILD, Bridge, Mine, ask, must, require, run, text, until


def case(folder: Path) -> None:
    mine, record = Mine(folder, 6, reach=5, anchors=[0, 1, 2]), folder / "fall.record"
    with Bridge(mine.devices[0]), Bridge(mine.devices[1]), Bridge(mine.devices[2]):
        mine.settle()
        until(lambda: all(mine.client(number).now().anchored for number in mine.running), "an anchored mine")
        text("--device", mine.devices[5], "stamp", "-", "--out", record, stdin="roof fall")
        mine.stop(5)
        text("verify", record, "--roster", mine.roster)
        slow = datetime.datetime.now(datetime.timezone.utc) - datetime.timedelta(minutes=5)
        text("roster", "retire", "--for-good", "--mine", mine.authority, "post-5", "--device", mine.devices[0],
             "--date", slow.strftime("%Y-%m-%dT%H:%M:%SZ"))
        fast = slow + datetime.timedelta(minutes=10)
        text("roster", "revoke", "--mine", mine.authority, "post-4", "--device", mine.devices[0],
             "--date", fast.strftime("%Y-%m-%dT%H:%M:%SZ"))
        effective_s = int(ask("roster", "show", mine.roster)["history"][-1]["effective_ns"]) / 1e9
        require(fast.timestamp() - effective_s > 200, "a fast --date puts a revocation off")
        must("faketime", "--exclude-monotonic", "-f", "+300s", BUILD / "bin/meshtime", "roster", "revoke",
             "--mine", mine.authority, "collector", "--device", mine.devices[0])
    done = run(BUILD / "bin/meshtime", "verify", record, "--roster", mine.roster)
    require(done.returncode == 0, f"a stamp from before the revocation is void: {done.stdout}{done.stderr}")
    last = ask("roster", "show", mine.roster)["history"][-1]
    require(int(last["signed_ns"]) / 1e9 - time.time() < 100, f"a fast clock puts a revocation off: {last}")
