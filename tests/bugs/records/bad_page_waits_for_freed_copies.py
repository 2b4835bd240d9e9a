"""A device has erased archived entries, and its holders are freed while it is off. It starts with one bad page.

All its neighbours are in reach and sound, so it issues keyed stamps.
"""

import signal
import time
from pathlib import Path

import meshtime
from rig import Mine, archived, confirmed, fill, require, status, text, until

PAGE = 4096


def holds(mine: Mine, number: int, stamp_id: str) -> bool:
    try:
        mine.client(number).get(stamp_id)
    except meshtime.Error:
        return False
    return True


def case(folder: Path) -> None:
    mine = Mine(folder, 3, reach=2, gateways=[1, 2], disks_mb={0: 16})
    mine.start()
    until(lambda: mine.stamp(0, "warm-up")[0].copies == 3, "both neighbours")
    labels = [f"event {number}" for number in range(1024)]
    first = [stamp for at in range(0, len(labels), 256) for stamp in mine.stamp(0, *labels[at:at + 256], keyed=True)]
    until(lambda: all(labels[-1] in archived(archive) for archive in mine.archives.values()), "both archives")
    filler = fill(mine.devices[0])
    events = [meshtime.Event.of(b"%d" % number) for number in range(64)]
    until(lambda: mine.client(0).stamp_all(events) and not holds(mine, 0, first[-1].id), "erasing")
    filler.unlink()
    time.sleep(2)
    mine.cut([0], [1, 2])
    mine.stop(0, how=signal.SIGTERM)
    mine.heal()
    text("collect", confirmed(folder / "laptop"), *mine.devices[1:], "--key", mine.collector, "--free")
    store = mine.devices[0] / "store.db"
    content, boot = store.read_bytes(), bytes.fromhex(first[0].id.split("-")[1])
    pages = {at: content[at:at + PAGE] for at in range(0, len(content), PAGE)}
    with store.open("r+b") as file:
        file.seek(max(pages, key=lambda at: pages[at].count(boot) + pages[at].count(boot[::-1])))
        file.write(b"\xa5" * PAGE)
    mine.start(0)
    time.sleep(15)
    for _ in range(3):
        outcome = mine.client(0).stamp_all([meshtime.Event.of(b"new", retry_key="new")], timeout_s=30)[0]
        if isinstance(outcome, meshtime.Stamp):
            break
    print(status(mine.devices[0])["records"])
    require(isinstance(outcome, meshtime.Stamp), f"no keyed stamp is issued 75 s after the start: {outcome}")
