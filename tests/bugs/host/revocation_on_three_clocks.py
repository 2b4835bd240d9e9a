"""With no feed, devices are revoked beside a running one, by a computer whose clock is far from the mine's, either way.

Earlier records verify, with no receipts. Later ones do not, even if neighbours that have not heard sign for them.
"""

import json
import time
from datetime import datetime, timedelta, timezone
from pathlib import Path

import meshtime
from rig import BUILD, SOURCE, Mine, ask, require, run, text, until


def verifies(record: Path, roster: Path) -> bool:
    first = run(BUILD / "bin/meshtime", "verify", record, "--roster", roster)
    second = run("env", "-C", SOURCE, "/usr/bin/python3", "-B", "-m", "verifier", record, "--roster", roster)
    require((first.returncode == 0) == json.loads(second.stdout)["verified"],
            f"the verifiers differ: {first.stdout}{second.stdout}")
    return first.returncode == 0


def case(folder: Path) -> None:
    mine = Mine(folder, 8, reach=7, voters=range(4))
    mine.settle()
    for number, ahead_s in ((4, -300), (5, 300), (6, 86_400)):
        before, after = folder / f"before-{number}", folder / f"after-{number}"
        before.write_bytes(mine.stamp(number, "roof fall")[0].record)
        date = datetime.now(timezone.utc) + timedelta(seconds=ahead_s)
        text("roster", "revoke", "--mine", mine.authority, f"post-{number}", "--device", mine.devices[0],
             "--date", date.isoformat(timespec="seconds"), *(f"--alive=post-{each}" for each in range(4)))
        asked = mine.client(0).now().interval
        assert asked
        while (now := mine.client(number).now().interval) is None or now.earliest_ns <= asked.latest_ns:
            time.sleep(0.01)
        (stamp,) = mine.stamp(number, "all clear")
        assert stamp.copies >= 3
        after.write_bytes(stamp.record)
        after.with_suffix(".receipts").write_bytes(stamp.receipts)
        effective = int(ask("roster", "show", mine.roster)["history"][-1]["effective_ns"])
        require(effective / 1e9 > date.timestamp() - 5, f"{ahead_s} s: the date is moved back to the mine's clock")
        require(verifies(before, mine.roster), f"{ahead_s} s: a record from before the revocation is void")
        require(not verifies(after, mine.roster), f"{ahead_s} s: a record from after the revocation verifies")

    stolen = datetime.now(timezone.utc)
    until(lambda: (read := mine.client(7).now().interval) and read.earliest_ns > meshtime.from_posix(
        int(stolen.timestamp() + 1) * 10**9), "the mine's clock to pass the theft")
    (folder / "forged").write_bytes(mine.stamp(7, "all clear")[0].record)
    slow = datetime.now(timezone.utc) - timedelta(seconds=300)
    text("roster", "revoke", "--mine", mine.authority, "post-7", "--device", mine.devices[0],
         "--date", slow.isoformat(timespec="seconds"), "--effective", stolen.isoformat(timespec="seconds"),
         *(f"--alive=post-{each}" for each in range(4)))
    require(not verifies(folder / "forged", mine.roster), "a slow computer moves a right --effective later")
