"""Guests that each have a chip of their own, and may run 0.7. $OLD is the build folder of 0.7."""

import contextlib
import os
import threading
import time
from collections.abc import Collection
from pathlib import Path
from typing import Any

from rig import BUILD, daemons
from rig.hosts import Guests, half_width_us, say
from rig.old_release import released, use


def old_build() -> Path:
    daemons.FOUNDER = Path(os.environ["OLD"]) if "OLD" in os.environ else released("0.7")
    return daemons.FOUNDER


class Hosts(Guests):
    def __init__(self, folder: Path, size: int, reach: int, old: Collection[int] = (),
                 chipless: Collection[int] = (), **rest: Any) -> None:
        self.old, self.ahead = set(old), [0] * size
        if old:
            use(old_build())
        super().__init__(folder, size, reach, **rest)
        use(BUILD)
        self.chips = {number: folder / f"class{number}/rtc/rtc0" for number in range(size) if number not in chipless}
        for number in range(size):
            self.chips.get(number, folder / f"class{number}").mkdir(parents=True)
        threading.Thread(target=self._tick, daemon=True).start()
        time.sleep(0.2)

    def _tick(self) -> None:
        with contextlib.suppress(FileNotFoundError):  # The case has ended.
            self._tick_for_ever()

    def _tick_for_ever(self) -> None:
        while True:
            for number, chip in self.chips.items():
                (chip / "next").write_text(f"{int(time.time()) + self.ahead[number]}\n")
                (chip / "next").replace(chip / "since_epoch")
            time.sleep(min(1.0001 - time.time() % 1, 0.2))

    def launch(self, number: int, *prefix: object) -> Any:
        use(old_build() if number in self.old else BUILD)
        script = f'mount --bind {self.folder}/class{number} /sys/class && exec "$@"'
        daemon = super().launch(number, "unshare", "--mount", "sh", "-c", script, "-", *prefix)
        use(BUILD)
        return daemon

    def set_date(self, number: int, by_s: int) -> None:
        """As `date -s` and then `hwclock --systohc`."""
        self.ahead[number] += by_s
        self.set_clocks(number, ahead=self.ahead[number] * 10**9)

    def states(self) -> list[str]:
        found = []
        for number in sorted(self.running):
            said = self.json(number, "now")
            wide = said["time_ns"] and half_width_us(said)
            found.append(said["reason"][:24] if wide is None else "ok" if wide < 100_000 else f"+-{wide / 1e6:.0f}s")
        return found

    def watch(self, seconds: float) -> list[list[str]]:
        seen: list[list[str]] = []
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            if [now := self.states()] != seen[-1:]:
                seen.append(now)
                say(*now)
            time.sleep(3)
        return seen
