"""A sensor stamps with keys, is restarted, and stamps again. No disk is lost, and nothing is retried.
Version 0.5 retires both days. After the upgrade, an inquiry attaches the first day.

Right: its stamps are in no doubt. With CONTROL=1 the sensor is not restarted.
"""

import time
from pathlib import Path

from rig import BUILD, confirmed, require, text
from rig.archives import CONTROL, GATEWAY, command, uploaded
from rig.inquiry import timeline
from rig.old_release import released, use
from rig.surface import one_gateway


def case(folder: Path) -> None:
    use(released("0.5"))
    mine, archive = one_gateway(folder), folder / "archive"
    days = []
    for day in range(2):
        if day > 0 and not CONTROL:
            mine.stop(4)
            mine.start(4)
            mine.settle()
        shot, = mine.stamp(4, f"shot {day}", keyed=True)
        time.sleep(1)
        days.append((shot.id, mine.stamp(1, f"alarm {day}")[0].id))
        uploaded(mine, f"the end of day {day}")
        text("mirror", archive, "--key", mine.collector, "--roster", mine.roster, "--gateway", GATEWAY)
        text("segments", "mend", archive)
        text("segments", "retire", archive, confirmed(folder / f"shelf{day}"), "--keep-days", 0)
    mine.stop()
    use(BUILD)
    text("segments", "attach", archive, folder / "shelf0")
    rows = {row["label"]: row for row in timeline(archive)[0]}
    done = command("compare", *days[0], "--archive", archive)
    require("lost its disk" not in rows["shot 0"]["caution"] and done.returncode == 0,
            f"a sound stamp is in doubt: {rows['shot 0']['caution']}. `compare` exits {done.returncode}: {done.stdout}")
