"""A keyed shot reaches the surface. Its issuer loses its disk while its holders are down. The gateway is relieved, and
the operator begins the next archive as the manual says. After an alarm, the client retries the shot.

Right: the next archive does not put the shot after the alarm, with no caution, nor stream it as a new event.
With CONTROL=1 the first archive goes on.
"""

import itertools
import json
import os
import time
from pathlib import Path

from rig import Mine, archived, confirmed, require, run, text, until
from rig.archives import CONTROL, GATEWAY, command, own_cache
from rig.surface import events, mirror_once, mirror_words

OTHERS, HOLDERS, ISSUER = range(5), (5, 6), 7


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 8, reach=7, voters=range(4), gateways=[0]), folder / "archive"
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, "keep_days": 0}
    kept = mine.archives[0]
    mine.start(*OTHERS)
    mine.settle()
    mine.start()
    mine.settle()
    mine.cut([ISSUER], OTHERS)  # So that HOLDERS get its copies.
    time.sleep(3)
    shot, = mine.stamp(ISSUER, "shot", keyed=True)
    until(lambda: "shot" in archived(kept), "the upload")
    mine.stop(*HOLDERS, ISSUER)
    mine.wipe(ISSUER)
    mine.heal()
    text("segments", "mend", kept)
    until(lambda: run(*mirror_words(mine, confirmed(archive)), "--relieve") and "shot" not in archived(kept),
          "the relief")
    if not CONTROL:
        archive.rename(folder / "finished")
    mirror_once(mine, archive)
    mine.start(ISSUER)
    until(lambda: all(mine.client(each).now().group_interval for each in (0, ISSUER)), "a time")
    alarm, = mine.stamp(0, "alarm")
    time.sleep(2)
    retry, = mine.stamp(ISSUER, "shot", keyed=True)
    assert retry.id != shot.id
    until(lambda: mirror_once(mine, archive) and retry.id in {each["id"] for each in events(archive, "--news")[1]},
          "the retry")
    mine.stop()
    print("the gateway's:", command("compare", retry.id, alarm.id, "--archive", kept).stdout)
    own_cache(folder)
    command("collect", folder / "by disk", kept)
    command("collect", folder / "backup", archive)
    for each, large in itertools.product((archive, folder / "by disk", folder / "backup"), ("100000", "1")):
        os.environ["MESHTIME_LARGE_ARCHIVE"] = large
        done = command("--json", "compare", retry.id, alarm.id, "--archive", each)
        require(json.loads(done.stdout)["order"] != "after",
                f"the shot came before the alarm, but `compare` says after in {each.name}")
        require(all(shot.id in line["caution"] for line in events(each)[1] if line["id"] == retry.id),
                f"{each.name} streams the retry as a new event")
