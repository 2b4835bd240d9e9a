"""A keyed alarm is lost with its device's disk, and its client repeats the key twenty seconds later.

The library, `get`, `events` and the bridge must each mark that stamp and no other, and prove no time after the event.
"""

import contextlib
import json
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import meshtime
from rig import SOURCE, Bridge, Mine, ask, require, run, text, until

SIZE, MONITOR = 6, 4


@contextlib.contextmanager
def anchored_mine(folder: Path) -> Iterator[Mine]:
    mine = Mine(folder, SIZE, gateways=[0], anchors=[0, 1])
    mine.start()
    with Bridge(mine.devices[0]), Bridge(mine.devices[1]):
        until(lambda: mine.client(MONITOR).now().anchored, "an anchored mine")
        yield mine


def repeat_after_a_lost_disk(mine: Mine) -> tuple[meshtime.Interval, meshtime.Stamp]:
    """The first try is made in a cut. Gives bounds on true time from just after it, and the retry."""
    monitor = mine.client(MONITOR)
    mine.cut([MONITOR], [number for number in range(SIZE) if number != MONITOR])
    alarm = meshtime.Event.of(b"CH4 2.1%", None, "alarm 17", "gas", carry=True, urgent=True)
    monitor.stamp_all([alarm], timeout_s=1)
    seen = monitor.now().true_interval
    assert seen
    mine.stop(MONITOR)
    mine.wipe(MONITOR)
    mine.heal()
    mine.start(MONITOR)
    time.sleep(20)
    until(lambda: monitor.now().anchored, "the time after the start")
    return seen, monitor.stamp(alarm)


def case(folder: Path) -> None:
    (folder / "broker.conf").write_text("listener 1883 127.0.0.1\nuser root\nallow_anonymous true\nlog_dest none\n")
    subprocess.Popen(["/usr/sbin/mosquitto", "-c", folder / "broker.conf"])
    subscribe = ("mosquitto_sub", "-h", "127.0.0.1", "-t", "mine/alarms/#", "-q", "1", "-c", "-i", "control")
    until(lambda: run(*subscribe, "-E").returncode == 0, "the broker")
    with anchored_mine(folder) as mine:
        subprocess.Popen(["/usr/bin/python3", SOURCE / "examples/to_mqtt.py", mine.archives[0], folder / "cursor",
                          "127.0.0.1"])
        seen, retry = repeat_after_a_lost_disk(mine)
        plain, keyed = mine.client(MONITOR).stamp_all([meshtime.Event.of(b"1"), meshtime.Event.of(b"2", None, "key")])
        assert mine.client(MONITOR).wait_delivered(keyed.id, 200)
        lines = {line["id"]: line for line in meshtime.events(mine.archives[0])}
        for stamp, is_marked in ((retry, True), (plain, False), (keyed, True)):
            words = ("--device", mine.devices[MONITOR], "get", stamp.id, "--out", folder / stamp.id)
            marks = (stamp.may_be_retry, mine.client(MONITOR).get(stamp.id).may_be_retry, ask(*words)["may_be_retry"],
                     "may be a retry" in text(*words), lines[stamp.id]["may_be_retry"])
            require(set(marks) == {is_marked}, f"{stamp.id} should have {is_marked} from each reader, not {marks}")
        message = json.loads(run(*subscribe, "-C", "1", "-W", "200").stdout)
    assert retry.answer.true_interval.earliest_ns > seen.latest_ns
    require((message["utc_earliest"], message["earliest_ns"], message["may_be_retry"]) == (None, None, True)
            and message["utc_latest"], f"the bridge gives {message}")
