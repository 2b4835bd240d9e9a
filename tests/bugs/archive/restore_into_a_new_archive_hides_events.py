"""A mirror's disk is replaced, and the mirror begins a new archive on it before the backup is copied back.

The operator copies the backup into that folder, with the mirror stopped. A consumer then resumes from its cursor.
It must get the events since, or be told that it cannot. With CONTROL=1 the folder is emptied before the copy.
"""

import json
import shutil
from pathlib import Path

from rig import Mine, confirmed, must, require, text, until
from rig.archives import CONTROL, GATEWAY, command, own_cache, timeline, uploaded, verdict


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive, backup = Mine(folder, 4, gateways=[0]), folder / "all", folder / "backup"
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, "keep_days": 0}
    mine.settle()
    mirror = ["mirror", confirmed(archive), "--key", mine.collector, "--gateway", GATEWAY, "--relieve"]
    for each in range(200):
        mine.stamp(2, f"old {each}")
    uploaded(mine, "the last old one")
    text("segments", "mend", mine.archives[0])
    until(lambda: command(*mirror).returncode == 0, "the mirror")
    until(lambda: not list((mine.archives[0] / "segments").glob("*.db")), "the relief")
    cursor = json.loads(text("events", archive).splitlines()[-1])["cursor"]
    must("cp", "-a", archive, backup)

    shutil.rmtree(archive)
    new = {mine.stamp(2, f"new {each}")[0].id for each in range(50)}
    uploaded(mine, "the last new one")
    command(*mirror)
    if CONTROL:
        shutil.rmtree(archive)
    must("cp", "-aT", backup, archive)
    text(*mirror)
    assert new <= timeline(archive)[1]
    resumed = command("events", archive, "--after", cursor)
    missed = new - {json.loads(line)["id"] for line in resumed.stdout.splitlines()}
    whole = command("events", archive)
    require(not missed or resumed.returncode != 0,
            f"the consumer misses {len(missed)} of {len(new)} new events, with exit 0 and the warning "
            f"{resumed.stderr!r}. "
            f"From the start, `events` gives {len(whole.stdout.splitlines())} of {len(timeline(archive)[1])}, with "
            "exit "
            f"{whole.returncode}. The audit says {verdict(command('audit', archive))}")
