"""An anchored mine's feeds stop. No reading of a page bounds true time twice as tightly as the device itself does."""

import contextlib
import time
from pathlib import Path

from rig import Bridge, Mine, require, until


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, anchors=[0, 1, 2])
    with contextlib.ExitStack() as feeds:
        for device in mine.devices[:3]:
            feeds.enter_context(Bridge(device))
        mine.start()
        clients = [mine.client(number) for number in mine.running]
        until(lambda: all(client.now().anchored for client in clients), "an anchor")
        time.sleep(10)
    end = time.monotonic() + 70
    while time.monotonic() < end:
        time.sleep(0.02)
        for client in clients:
            page = client.now()
            (own,) = client.answers_at([page.moment])
            if page.true_interval and own.true_interval:
                claimed, proven = page.true_interval.half_width_ns, own.true_interval.half_width_ns
                require(proven <= 2 * claimed + 100_000, f"the page claims {claimed} ns, and the device {proven}")
