"""One page goes bad on a disk with no room to salvage the store. The device passes it over, and gives time."""

from pathlib import Path

from rig import Mine, eventually, fill, until

PAGE = 4096


def case(folder: Path, page: int | None = None) -> None:
    mine = Mine(folder, 4, reach=3, disks_mb={0: 8})
    mine.settle()
    until(lambda: mine.stamp(0, "warm-up")[0].copies == 3, "two holders")
    labels = [f"event {number}" for number in range(2048)]
    first = [stamp for at in range(0, len(labels), 256) for stamp in mine.stamp(0, *labels[at:at + 256], keyed=True)]
    mine.stop(0)
    store = mine.devices[0] / "store.db"
    content, boot = store.read_bytes(), bytes.fromhex(first[0].id.split("-")[1])
    pages = {at: content[at:at + PAGE] for at in range(0, len(content), PAGE)}
    with store.open("r+b") as file:
        busiest = max(pages, key=lambda at: pages[at].count(boot) + pages[at].count(boot[::-1]))
        file.seek(busiest if page is None else page * PAGE)
        file.write(b"\xa5" * PAGE)
    fill(mine.devices[0])
    mine.start(0)
    eventually(75, lambda: mine.synchronized(0), "with one bad page and a full disk, it gives no time in 75 s")
