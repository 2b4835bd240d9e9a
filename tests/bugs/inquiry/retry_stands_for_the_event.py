"""A mine began 60 s ahead of true time, with no feed, and has feeds now. A keyed "shot" is stamped, and then a gas
alarm. The power fails, and the shot's issuer loses its disk. Power comes back first for it and the anchors, so it has
true time but no mesh time when the client repeats the shot's request.

Right: the first try stands for the event, so the shot came before the alarm.
CONTROL=1 has the mine begin on time.
"""

import contextlib
import time
import uuid
from pathlib import Path

from rig import Bridge, Mine, ask, must, require, text, until
from rig.inquiry import CONTROL, collected, second_verifier, timeline

AHEAD_S = 0 if CONTROL else 60
VOTERS, ANCHORS, HOLDERS, ISSUER = range(4), (4, 5, 6), (7, 8), 9


def reboot(mine: Mine) -> None:
    """Gives the stopped daemons' host a new boot id."""
    (mine.folder / "boot_id").write_text(f"{uuid.uuid4()}\n")
    must("mount", "--bind", mine.folder / "boot_id", "/proc/sys/kernel/random/boot_id")
    mine.forget_readings()


def case(folder: Path) -> None:
    mine = Mine(folder, 10, reach=9, anchors=ANCHORS, voters=VOTERS)
    mine.settle()
    with contextlib.ExitStack() as feeds:
        for anchor in ANCHORS:
            feeds.enter_context(Bridge(mine.devices[anchor], -AHEAD_S * 10**9))
        until(lambda: all(mine.client(each).now().true_interval for each in range(10)), "true time")
        mine.cut([ISSUER], [*VOTERS, *ANCHORS])  # So that HOLDERS get its copies.
        time.sleep(3)
        shot, = mine.stamp(ISSUER, "shot", keyed=True)
        alarm, = mine.stamp(1, "gas alarm")
        mine.stop()
        mine.wipe(ISSUER)
        mine.heal()
        reboot(mine)
        mine.start(*ANCHORS, ISSUER)
        until(lambda: mine.client(ISSUER).now().true_interval, "true time again")
        retry, = mine.stamp(ISSUER, "shot", keyed=True)
        assert retry.id != shot.id and shot.answer.interval and not retry.answer.interval, (shot, retry)
        time.sleep(5)
    archive = collected(mine)
    said = ask("compare", shot.id, alarm.id, "--archive", archive)
    row, = (each for each in timeline(archive)[0] if each["label"] == "shot")
    text("bundle", archive, "--from", "2020-01-01", "--out", folder / "bundle")
    print(text("compare", shot.id, alarm.id, "--archive", archive))
    require(said["order"] == "before" and row["id"] == shot.id,
            f"the shot came {(alarm.answer.time_ns - shot.answer.time_ns) / 1e9:.1f} s before the alarm. compare says "
            f"{said['order']}, by {-int(said['gap_most_ns']) / 1e9:.1f} s, with the caution {row['caution']!r}. The "
            f"bundle is {second_verifier(folder / 'bundle')}")
