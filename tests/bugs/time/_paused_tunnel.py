"""An anchored tunnel of guests with no chips, of which some are paused with their clocks. The NTP servers run on."""

import contextlib
import time
from collections.abc import Collection, Iterator
from pathlib import Path

from rig import NtpServer, require
from rig.hosts import CONTROL, Guests, half_width_us, misses_by, true_ns


@contextlib.contextmanager
def anchored(folder: Path, size: int, reach: int, anchors: int) -> Iterator[Guests]:
    mine = Guests(folder, size, reach, anchors=range(anchors))
    with contextlib.ExitStack() as servers:
        for number in range(anchors):
            mine.feed(number, servers.enter_context(NtpServer()))
        mine.await_anchor()
        time.sleep(45)
        yield mine


def pause(mine: Guests, numbers: Collection[int], seconds: float) -> None:
    """With CONTROL=1 their clocks run on."""
    with mine.frozen(numbers, clocks_too=not CONTROL, apart_s=0):
        time.sleep(seconds)


def require_right_after(mine: Guests, seconds: int) -> None:
    """Mesh time was true time, and cannot leave it faster than 500 ppm. To give no time is right too."""
    time.sleep(seconds)
    wrong = []
    for number in mine.running:
        said = {"asked": true_ns()} | mine.json(number, "now") | {"answered": true_ns()}
        if misses_by(said) > 0.02 + (seconds + 60) * 500e-6:
            wrong.append(f"{number} is {said['status']}, +-{half_width_us(said)} us, and {misses_by(said):.2f} s out")
    require(not wrong, f"{seconds} s after the pause, intervals miss the time line: {'; '.join(wrong)}")
