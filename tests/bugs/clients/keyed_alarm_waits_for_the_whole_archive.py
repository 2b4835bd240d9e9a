"""A mine's readings have no retry keys, and its alarms have.
A consumer has had all of a million readings, and starts again.

The next alarm must reach it within 2 s of reaching the archive, however many readings came before.
With CONTROL=1 the alarm has no key either.
"""

import json
import os
import subprocess
import time
from pathlib import Path

import meshtime
from rig import require, status, until
from rig.surface import COMMAND, CONTROL, one_gateway


def case(folder: Path) -> None:
    mine = one_gateway(folder, 4)
    archive, device, count = mine.archives[0], mine.client(0), 0
    while count < 1_000_000:
        outcomes = device.stamp_all([meshtime.Event.of(os.urandom(8), carry=True) for _ in range(2000)])
        count += sum(isinstance(each, meshtime.Stamp) for each in outcomes)
    until(lambda: time.sleep(1) or status(mine.devices[0])["backlog"] == 0, "the uploads")
    words = [COMMAND, "events", archive]
    last = subprocess.run(["tail", "-1"], stdin=subprocess.Popen(words, stdout=subprocess.PIPE).stdout,
                          capture_output=True, check=True).stdout
    consumer = subprocess.Popen([*words, "--follow", "--after", json.loads(last)["cursor"]], stdout=subprocess.PIPE)
    assert consumer.stdout
    time.sleep(5)

    alarm = device.stamp(meshtime.Event.of(b"CH4 2.1%", retry_key=None
                                           if CONTROL else "alarm 1", carry=True, urgent=True))
    assert device.wait_delivered(alarm.id)
    archived_at = time.monotonic()
    assert json.loads(consumer.stdout.readline())["id"] == alarm.id
    took = time.monotonic() - archived_at
    print(f"The alarm took {took:.2f} s")
    require(took < 2, f"the alarm reaches the consumer {took:.1f} s after the archive")
