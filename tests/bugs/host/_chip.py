"""A calendar chip that is always right, and a reboot, in this mount namespace only."""

import threading
import time
import uuid
from pathlib import Path

from rig import must

CHIP = Path("/sys/class/rtc/rtc0")


def fit_chip() -> None:
    def keep_right() -> None:
        while True:
            (CHIP / "next").write_text(f"{int(time.time())}\n")
            (CHIP / "next").replace(CHIP / "since_epoch")
            time.sleep(1.0001 - time.time() % 1)

    must("mount", "-t", "tmpfs", "tmpfs", "/sys/class")
    CHIP.mkdir(parents=True)
    threading.Thread(target=keep_right, daemon=True).start()


def reboot(folder: Path) -> None:
    (folder / "boot_id").write_text(f"{uuid.uuid4()}\n")
    must("mount", "--bind", folder / "boot_id", "/proc/sys/kernel/random/boot_id")
