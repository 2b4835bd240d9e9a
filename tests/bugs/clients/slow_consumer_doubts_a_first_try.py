"""One consumer follows an archive, and a second is slowly working through its backlog, which ends with a keyed stamp.
Meanwhile that stamp's device gets an empty disk, and its client tries again while the holders are off. Both tries are
then in the archive.

Right: each consumer gets the first try unchanged, and "no sound stamp is put in doubt". With CONTROL=1 nobody follows.
"""

import json
import subprocess
import time
from pathlib import Path

from rig import require, until
from rig.hosts import COMMAND, CONTROL, Site, events, say

SENSOR = 7


def case(folder: Path) -> None:
    mine = Site(folder, 8, reach=7, gateways=[0], voters=range(4), disks_mb=dict.fromkeys(range(8), 600))
    archive = mine.archives[0]
    mine.cut([SENSOR], range(5))
    mine.settle()
    for number in range(1500):
        mine.stamp(number % 5, f"reading {number}", f"level {number}")
    first, = mine.stamp(SENSOR, "shot", keyed=True)
    assert mine.client(SENSOR).wait_delivered(first.id, 120)
    time.sleep(3)
    if not CONTROL:
        subprocess.Popen([COMMAND, "events", archive, "--follow"], stdout=subprocess.DEVNULL)
    slow = subprocess.Popen([COMMAND, "events", archive], stdout=subprocess.PIPE, text=True)
    assert slow.stdout and slow.stdout.readline()

    mine.stop(SENSOR, 5, 6)
    mine.wipe(SENSOR)
    mine.start(SENSOR)
    mine.heal()
    mine.settle()  # A retry with no time may have come first, for all that anybody can tell.
    again, = mine.stamp(SENSOR, "shot", keyed=True)
    assert again.id != first.id
    mine.start(5, 6)
    until(lambda: mine.client(SENSOR).wait_delivered(again.id, 5), "the upload")
    time.sleep(3)

    got, = (line for line in map(json.loads, slow.stdout) if line["label"] == "shot")
    fresh, = (line for line in events(archive) if line["label"] == "shot")
    say("first:", first.id, "retry:", again.id, "a new consumer gets:", fresh["id"], repr(fresh["caution"]))
    assert got["id"] == fresh["id"] == first.id and not fresh["in_doubt"]
    require(not got["in_doubt"], f"the slow consumer gets the sound first try in doubt: {got['caution']}")
