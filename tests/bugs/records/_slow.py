"""A mine whose disks can be slow to sync, or stall."""

import os
import subprocess
from pathlib import Path
from typing import Any

from rig import Mine, must


class SlowMine(Mine):
    def __init__(self, folder: Path, size: int, **rest: Any) -> None:
        super().__init__(folder, size, **rest)
        must("cc", "-shared", "-fPIC", "-o", folder / "slow_disk.so", Path(__file__).with_name("_slow_disk.c"))

    def launch(self, number: int, *prefix: object) -> "subprocess.Popen[bytes]":
        return super().launch(number, "env", f"LD_PRELOAD={self.folder / 'slow_disk.so'}",
                              f"SLOW_WHILE={self.folder / f'slow{number}'}", *prefix)

    def set_sync_ms(self, number: int, delay_ms: int) -> None:
        """It also holds for a sync that is under way."""
        (self.folder / f"slow{number}").touch()
        os.truncate(self.folder / f"slow{number}", delay_ms)
