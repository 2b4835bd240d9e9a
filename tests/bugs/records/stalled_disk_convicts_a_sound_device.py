"""A device's disk stalls for 170 s. One program asks for a stamp with a retry key as that begins, and another stamps
a reading every 42 s, with no key. Neither gives a capture, and neither retries. All stamps are issued with their true
times, so `audit` must not call one backdated.

With CONTROL=1 none has a key.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import meshtime
from _slow import SlowMine
from rig import BUILD, require, run

ISSUER = 3


def case(folder: Path) -> None:
    mine = SlowMine(folder, 5, gateways=[0])
    mine.settle()
    client = mine.client(ISSUER)
    mine.set_sync_ms(ISSUER, 1_000_000)
    key = None if os.environ.get("CONTROL") == "1" else "fall 1"
    with ThreadPoolExecutor() as pool:
        asked = []
        readings = [(f"reading {number}", None, 42 if number < 3 else 2) for number in range(4)]
        for label, retry_key, pause_s in [("first reading", None, 1), ("roof fall", key, 42), *readings]:
            event = meshtime.Event.of(label.encode(), retry_key=retry_key, label=label)
            asked.append(pool.submit(client.stamp, event, 400))
            time.sleep(pause_s)
        mine.set_sync_ms(ISSUER, 0)
    stamps = [one.result() for one in asked]
    assert all(stamp.answer.interval and client.wait_delivered(stamp.id, 120) for stamp in stamps)
    record = folder / "fall.record"
    record.write_bytes(stamps[1].record)
    verdict = run(BUILD / "bin/meshtime", "verify", record, "--roster", mine.roster, "--archive", mine.archives[0])
    audit = run(BUILD / "bin/meshtime", "audit", mine.archives[0])
    faults = [line for line in audit.stdout.splitlines() if line.startswith("FAULT")]
    require(not faults and verdict.returncode == 0,
            f"a sound device is convicted: {faults}; `verify` says {verdict.stdout.splitlines()[:1]}")
