"""The key that a gateway collects with is rotated and retired. A device with a small disk goes on erasing."""

import itertools
import time
from pathlib import Path

import meshtime
from rig import Mine, ask, eventually, status, text, until

MORE_THAN_THE_DISK_HOLDS = 6000


def case(folder: Path) -> None:
    mine = Mine(folder, 5, gateways=[0], disks_mb={2: 1})
    mine.settings[0]["gateway"]["collector_key"] = str(mine.collector / "key")
    mine.settle()
    until(lambda: status(mine.devices[2])["gateway"] == 0, "the gateway")
    key = ask("roster", "keygen", "--next", "--device", mine.collector)["key"]
    for update in (["rotate", "collector", key], ["retire", "collector"]):
        text("roster", *update, "--mine", mine.authority, "--device", mine.devices[1])
        mine.install(*mine.running)
    client, count, issued = mine.client(2), itertools.count(), 0

    def enough_are_issued() -> bool:
        nonlocal issued
        events = [meshtime.Event.of(b"%d" % next(count), label="x" * 40) for _ in range(64)]
        issued += sum(isinstance(outcome, meshtime.Stamp) for outcome in client.stamp_all(events))
        time.sleep(0.1)
        return issued > MORE_THAN_THE_DISK_HOLDS

    eventually(200, enough_are_issued, "stamping has stopped")
