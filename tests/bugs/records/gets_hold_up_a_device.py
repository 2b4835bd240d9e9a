"""Clients that fetch their records side by side hold up no alarm, and do not cost the device its neighbours.

Two devices at the tunnel's end were off for a while, so the records have several far holders.
With CONTROL=1, as many clients fetch as many records that the device only holds for its neighbour.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import meshtime
from rig import require
from rig.sites import CONTROL, Site

DEVICES, ISSUER = 28, 6
READERS = 200
LOAD_S = 40


def busy_s(mine: Site, number: int) -> float:
    words = Path(f"/proc/{mine.running[number].pid}/stat").read_text().split()
    return (int(words[13]) + int(words[14])) / os.sysconf("SC_CLK_TCK")


def holds(mine: Site, number: int, stamp: meshtime.Stamp) -> bool:
    try:
        return mine.client(number).get(stamp.id).record == stamp.record
    except meshtime.Refused:
        return False


def case(folder: Path) -> None:
    mine = Site(folder, DEVICES, reach=4)
    mine.survey()
    mine.install(*range(DEVICES))
    mine.settle()
    stamps = []
    for number in range(READERS):
        stamps += mine.stamp(ISSUER, f"reading {number}")
        time.sleep(0.05)
    time.sleep(10)
    mine.stop(26, 27)
    for number in range(15):
        mine.stamp(ISSUER, f"meanwhile {number}")
        time.sleep(2)
    mine.start(26, 27)
    mine.settle()
    asked = ISSUER
    if CONTROL:
        asked = next(number for number in range(11) if number != ISSUER and holds(mine, number, stamps[-1]))
    ends, busy_before, log_before = time.monotonic() + LOAD_S, busy_s(mine, asked), len(mine.log(asked))

    def read(stamp: meshtime.Stamp) -> int:
        client, count = mine.client(asked), 0
        while time.monotonic() < ends:
            try:
                count += client.get(stamp.id, timeout_s=120).record == stamp.record
            except meshtime.Refused:
                assert CONTROL
            time.sleep(0.5)
        return count

    waits, client = [], mine.client(asked)
    with ThreadPoolExecutor(READERS) as pool:
        counts = pool.map(read, stamps)
        while time.monotonic() < ends:
            time.sleep(3)
            began, busy = time.monotonic(), busy_s(mine, asked)
            alarm = client.stamp(meshtime.Event.of(b"gas", urgent=True), timeout_s=120)
            waits.append(busy_s(mine, asked) - busy)
            print(f"{alarm.id} took {time.monotonic() - began:.1f} s, in which the daemon worked for {waits[-1]:.1f}")
        fetched = sum(counts)
    said = mine.log(asked)[log_before:]
    print(f"{fetched} records took {busy_s(mine, asked) - busy_before:.1f} s of processor time\n{said}")
    # A busy host stretches the wait, but not the work.
    require(max(waits) < 1, f"an alarm waited behind {max(waits):.1f} s of work for other programs' gets")
    require("has gone silent" not in said and "holdover" not in said, "the device lost its neighbours or its time")
