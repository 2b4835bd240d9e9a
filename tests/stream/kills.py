"""Gateways, the mirror and the consumer are killed in turn under load. No event is lost, doubled or altered."""

import os
import random
import shutil
import signal
import sqlite3
import subprocess
import sys
import time
from pathlib import Path

import meshtime
from _surface import follow, labels_in
from rig import Mine, ask, eventually, require, until

GATEWAYS = (0, 5, 11)
ROUNDS = 24


def case(folder: Path) -> None:
    draw = random.Random(int(os.environ.get("MESHTIME_SEED", 1)))
    mine = Mine(folder, 12, reach=4, gateways=GATEWAYS)
    mine.settle()
    archive, slow = folder / "all", folder / "slow"
    table = sqlite3.connect(folder / "consumed.db", timeout=60)
    table.execute("CREATE TABLE events (cursor, id, label, data, urgent, earliest_ns)")
    consume = [sys.executable, str(Path(__file__).with_name("_consumer.py")), str(archive), str(folder / "consumed.db")]
    mirror, second = follow(mine, archive), follow(mine, slow)
    until(lambda: (archive / "taken").exists() and (slow / "taken").exists(), "the mirrors")
    second.send_signal(signal.SIGSTOP)
    consumer = subprocess.Popen(consume)
    issued = []
    for turn in range(ROUNDS):
        for device in draw.sample(sorted(set(range(12)) - set(GATEWAYS)), 3):
            events = [meshtime.Event.of(draw.randbytes(draw.randrange(1, 257)), label=f"{turn} {device} {each}",
                                        retry_key=f"{turn} {each}" if each % 2 else None, carry=True, urgent=each == 3)
                      for each in range(draw.choice((1, 5, 100)))]
            for event, stamp in zip(events, mine.client(device).stamp_all(events, timeout_s=120)):
                assert isinstance(stamp, meshtime.Stamp) and stamp.answer.interval, stamp
                issued.append((stamp.id, event.label, event.data, stamp.urgent, stamp.answer.interval.earliest_ns))
        time.sleep(draw.random())
        require(mirror.poll() is None and consumer.poll() is None, "a program ended by itself")
        if turn % 3 == 0:
            mine.stop(gateway := draw.choice(GATEWAYS))
            if turn == 12:
                shutil.rmtree(mine.archives[gateway])
        elif turn % 3 == 1:
            mirror.kill()
            mirror.wait()
            mirror = follow(mine, archive)
        else:
            consumer.kill()
            consumer.wait()
            consumer = subprocess.Popen(consume)
            mine.start()

    def consumed() -> list[tuple[object, ...]]:
        return table.execute("SELECT id, label, data, urgent, earliest_ns FROM events").fetchall()

    eventually(300, lambda: set(consumed()) >= set(issued), "events are lost or altered")
    require(len(consumed()) == len(issued), "events are doubled")
    second.send_signal(signal.SIGCONT)
    eventually(120, lambda: sorted(labels_in(slow)) == sorted(each[1] for each in issued), "the slow mirror lacks some")
    eventually(120, lambda: not any(each["kind"] in ("missing gateway", "unread", "damaged")
                                    for each in ask("audit", archive)["findings"]), "the audit finds fault")
    for each in (mirror, second):
        each.terminate()
        require(each.wait() == 0, "a mirror does not stop cleanly")
    consumer.kill()
