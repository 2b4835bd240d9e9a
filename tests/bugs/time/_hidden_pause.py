"""A pause of all guests, whose dates are put right as they wake."""

import contextlib
import time
from collections.abc import Iterator
from typing import Any

from rig import eventually, require
from rig.hosts import Guests, half_width_us

PAUSE_S = 20


@contextlib.contextmanager
def hidden_pause(mine: Guests) -> Iterator[None]:
    """All are just as long, so that no link shows it, and only the chips can."""
    with mine.frozen(mine.running, apart_s=0, dates_put_right=True):
        yield
        time.sleep(PAUSE_S)


def require_a_true_gap(mine: Guests, number: int, before: Any) -> None:
    """Between that stamp and one that the device makes once it has had a minute to find the pause."""
    time.sleep(65)
    eventually(240, lambda: time.sleep(1) or mine.json(number, "now")["time_ns"], "the mine gives no time again")
    after = mine.timed_stamp(number, "after")
    least, most = after["asked"] - before["answered"], int(after["latest_ns"]) - int(before["earliest_ns"])
    shown = (f"stamps {least / 1e9:.1f} s apart are proven at most {most / 1e9:.1f} s apart. "
             f"The second is +-{half_width_us(after)} us")
    require(most >= least - (PAUSE_S + 2) * 10**9, shown)
    require(most >= least * 0.9995, f"the pause is left out: {shown}")
