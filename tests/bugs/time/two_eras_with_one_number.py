"""Two copies of the authority each begin an era 1 during a cut, an hour apart. Neither's time passes for the other."""

import shutil
import time
from datetime import datetime, timedelta, timezone
from pathlib import Path

import meshtime
from rig import BUILD, SOURCE, Mine, ask, eventually, require, rows, run, text, until

HOUR_NS = 3600 * 10**9


def case(folder: Path) -> None:
    mine = Mine(folder, 10, reach=4)
    mine.settle()
    mine.cut(range(5), range(5, 10))
    copy = shutil.copytree(mine.authority, folder / "copy")
    time.sleep(10)
    text("--device", mine.devices[2], "roster", "new-era", "--mine", mine.authority)
    fast = (datetime.now(timezone.utc) + timedelta(hours=1)).strftime("%Y-%m-%dT%H:%M:%SZ")
    text("--device", mine.devices[7], "roster", "new-era", "--mine", copy, "--date", fast)
    clients = [mine.client(number) for number in range(10)]
    until(lambda: all(each.now().era == 1 for each in clients) and mine.synchronized(), "two new eras")
    mine.heal()
    for _ in range(20):
        ahead = [each.now() for each in clients[5:]]
        behind = [each.now() for each in clients[:5]]
        require(not any(later.surely_before(earlier) for later in behind for earlier in ahead),
                "a later answer is surely before an earlier one")
        require(len({each.era_name for each in ahead + behind}) == 2, "the sides do not each have one name")
        require(all(late.time_ns and early.time_ns and late.time_ns - early.time_ns > HOUR_NS // 2
                    for late, early in zip(ahead, behind)), "a device has lost its own era's time")
        time.sleep(1)
    # Its holders are now all in the other era, and must not seem to contradict it.
    mine.cut([4], range(4))
    stamp, = mine.stamp(4, "at the border")
    require(stamp.copies >= 3 and meshtime.verify(stamp, mine.roster)["verified"], "a sound stamp is refused")
    mine.heal()
    first, = mine.stamp(7, "first")
    second, = mine.stamp(2, "second")

    merge = (BUILD / "bin/meshtime", "--device", mine.devices[2], "roster", "merge", "--mine", mine.authority,
             *(f"--alive=post-{number}" for number in range(5)))
    until(lambda: run(*merge).returncode == 0, "the merge")
    latest = [0] * 10

    def merged() -> bool:
        answers = [each.now() for each in clients]
        for number, answer in enumerate(answers):
            require((answer.time_ns or latest[number]) >= latest[number], f"time runs backward on device {number}")
            latest[number] = answer.time_ns or latest[number]
        # The side that was ahead has only its group's time until the merged era has passed its own.
        return all(each.era == 2 and each.group_interval for each in answers) and mine.synchronized(*range(5))

    eventually(300, merged, "the merged era has no time")
    mine.stop()
    archive, bundle = folder / "archive", folder / "bundle"
    text("collect", archive, *mine.devices, "--roster", mine.roster)
    require(ask("compare", first.id, second.id, "--archive", archive)["order"] == "cannot tell", "compare orders them")
    text("bundle", archive, "--out", bundle)
    require(len({row["era_name"] for row in rows(bundle / "timeline.csv")}) == 2, "the timeline shows one era")
    checked = run("env", f"PYTHONPATH={SOURCE}", "/usr/bin/python3", "-m", "verifier.bundle", bundle)
    require(checked.returncode == 0, f"the second verifier differs: {checked.stdout}{checked.stderr}")
