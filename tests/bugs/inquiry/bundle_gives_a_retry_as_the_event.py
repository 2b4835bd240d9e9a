"""A keyed "shot" is stamped, and the roof falls. Its two holders are buried, and 15 s later its issuer restarts on an
empty disk, with one neighbour in reach. A gas alarm is stamped elsewhere. The client then repeats the shot's request,
before its device has a time again. The cut heals, all disks are recovered, and the auditor follows docs/auditing.md:
collect, seal, reconcile, and a bundle of the 10 s around the alarm.

Right: the bundle agrees with the archive, in which the shot came about 20 s before the alarm.
CONTROL=1 leaves out `reconcile`.
"""

import contextlib
import time
from pathlib import Path

from rig import Bridge, Mine, ask, require, rows, text, until
from rig.inquiry import CONTROL, collected, meshtime_run, second_verifier, timeline

OTHERS, HOLDERS, ISSUER = range(5), (5, 6), 7


def case(folder: Path) -> None:
    mine = Mine(folder, 8, reach=7, anchors=range(3), voters=range(4))
    with contextlib.ExitStack() as feeds:
        for anchor in range(3):
            feeds.enter_context(Bridge(mine.devices[anchor]))
        mine.start(*OTHERS)
        mine.settle()
        mine.start()
        until(lambda: all(mine.client(each).now().anchored for each in range(8)), "an anchored mine")
        mine.cut([ISSUER], OTHERS)  # So that HOLDERS get its copies.
        time.sleep(3)
        shot, = mine.stamp(ISSUER, "shot", keyed=True)
        mine.stop(*HOLDERS, ISSUER)
        mine.wipe(ISSUER)
        mine.heal()
        mine.cut([ISSUER], [0, 1, 2, 4])
        time.sleep(15)
        mine.start(ISSUER)
        for reading in range(4):
            time.sleep(0.5)
            mine.stamp(ISSUER, f"reading {reading}")
        alarm, = mine.stamp(4, "gas alarm")
        retry, = mine.stamp(ISSUER, "shot", keyed=True)
        assert retry.id != shot.id and not (retry.answer.interval or retry.answer.group_interval), (shot, retry)
        mine.heal()
        mine.settle()
        mine.stamp(ISSUER, "reading with a time")
        time.sleep(25)
    archive, bundle = collected(mine), folder / "bundle"
    text("seal", archive)
    if not CONTROL:
        text("reconcile", archive)
    truth = ask("compare", retry.id, alarm.id, "--archive", archive)
    assert truth["order"] == "before", truth
    assert "shot" not in [row["label"] for row in timeline(archive, "--around", alarm.id)[0]]
    print(text("bundle", archive, "--around", alarm.id, "--out", bundle))
    print(meshtime_run("compare", retry.id, alarm.id, "--archive", bundle / "excerpt").stdout)
    for row in (each for each in rows(bundle / "timeline.csv") if each["label"] == "shot"):
        require(False, f"the shot came {int(truth['gap_least_ns']) / 1e9:.1f} s before the alarm. The bundle has it "
                       f"{row['against_previous']} the alarm, at {row['utc']!r}, with the caution {row['caution']!r} "
                       f"and other_tries {row['other_tries']!r}. Its audit exits "
                       f"{meshtime_run('audit', bundle).returncode}, and the second verifier says "
                       f"{second_verifier(bundle)}")
