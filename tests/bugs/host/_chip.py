"""Calendar chips, and a reboot, in this mount namespace only."""

import threading
import time
import uuid
from collections.abc import Callable
from pathlib import Path

from rig import Mine, eventually, must, require

CHIPS = Path("/sys/class/rtc")


def hide_chips() -> None:
    must("mount", "-t", "tmpfs", "tmpfs", "/sys/class")
    CHIPS.mkdir()


def add_chip(label: str, read: Callable[[], float] = time.time) -> None:
    def tick() -> None:
        while True:
            (CHIPS / label / "next").write_text(f"{int(read())}\n")
            (CHIPS / label / "next").replace(CHIPS / label / "since_epoch")
            time.sleep(min(1.0001 - read() % 1, 0.1))

    (CHIPS / label).mkdir()
    threading.Thread(target=tick, daemon=True).start()


def fit_chip() -> None:
    """One that is always right."""
    hide_chips()
    add_chip("rtc0")


def reboot(folder: Path) -> None:
    (folder / "boot_id").write_text(f"{uuid.uuid4()}\n")
    must("mount", "--bind", folder / "boot_id", "/proc/sys/kernel/random/boot_id")


def require_one_time_line(mine: Mine, blackout: Callable[[], object]) -> None:
    """Cuts the power. `blackout` does whatever happens then, and starts the daemons."""
    before, then = mine.client(0).now().interval, time.monotonic_ns()
    mine.stop()
    reboot(mine.folder)
    blackout()
    eventually(200, mine.synchronized, "the time does not come back")
    least = time.monotonic_ns() - then
    after, most = mine.client(0).now().interval, time.monotonic_ns() - then
    assert before and after
    require(after.latest_ns >= before.earliest_ns + least * 999 // 1000, "mesh time has fallen behind")
    require(after.earliest_ns <= before.latest_ns + most * 1001 // 1000, "mesh time has leapt ahead")
