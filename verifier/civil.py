"""Times as the timelines show them."""

import contextvars
import functools
import os
import re
from datetime import datetime, timedelta, timezone, tzinfo
from pathlib import Path
from zoneinfo import ZoneInfo

from .wire import SECOND, require

FROM_1900 = 2_208_988_800
LAST_LEAP = (1_483_228_800, 37)  # From 2017, TAI is 37 s ahead.
KNOWN_UNTIL = 1_814_140_800  # No other comes before 28 June 2027.
WRITERS_LIST_ENDS: contextvars.ContextVar[int] = contextvars.ContextVar("WRITERS_LIST_ENDS")
"""The POSIX second at which the list ended on the host that wrote the text under check. By default, this one's."""


@functools.cache
def leap_list() -> tuple[int, list[tuple[int, int]]]:
    """The POSIX second at which the newest list ends, and each of its steps from 2017 with TAI's lead after it."""
    lists = [(KNOWN_UNTIL, [LAST_LEAP])]
    for path in map(Path, ("/usr/share/zoneinfo/leap-seconds.list", os.environ.get("MESHTIME_LEAP_LIST", ""))):
        text = path.read_text(errors="replace") if path.is_file() else ""
        end = re.search(r"^#@\s*(\d+)", text, re.M)
        steps = [(int(at) - FROM_1900, int(lead)) for at, lead in re.findall(r"^(\d+)[ \t]+(\d+)", text, re.M)]
        if end and LAST_LEAP in steps and ("\n#h" in text or "#$" not in text):
            lists.append((int(end[1]) - FROM_1900, steps[steps.index(LAST_LEAP):]))
    return max(lists)


def _writers_list() -> tuple[int, list[tuple[int, int]]]:
    end = WRITERS_LIST_ENDS.get(leap_list()[0])
    require(end >= KNOWN_UNTIL, "it names a list of leap seconds that is older than meshtime's own")
    return end, [step for step in leap_list()[1] if step[0] <= end]


def utc_is_known(tai: int) -> bool:
    """To the writer. Raises Refused if this host cannot check that."""
    theirs, ours = (tai < (end + steps[-1][1]) * SECOND for end, steps in (_writers_list(), leap_list()))
    require(ours or not theirs,
            "it gives UTC past the end of this host's list of leap seconds: update tzdata, and verify again")
    return theirs


def _zone(name: str) -> tzinfo:
    if name.upper().removeprefix("ETC/") in ("UTC", "GMT", "Z"):
        return timezone.utc
    offset = re.fullmatch(r"(?:UTC|GMT)?([+-])(\d\d??)(?::?(\d\d))?", name)
    if not offset:
        return ZoneInfo(name)
    sign, hours, minutes = offset.groups("0")
    return timezone(timedelta(hours=int(sign + hours), minutes=int(sign + minutes)))


def show_time(tai: int, zone: str, proven: bool = True) -> str:
    """As in 2027-01-15T18:04:23.500000000+10:00. Only proven UTC has the offset. Right from 2017 on."""
    seconds, nanos = divmod(tai, SECOND)
    posix, leaping = seconds - LAST_LEAP[1], False
    for start, lead in _writers_list()[1][1:]:
        if posix == start or seconds - lead >= start:
            posix, leaping = seconds - lead, seconds - lead < start
    text = datetime.fromtimestamp(posix, _zone(zone)).isoformat()
    offset = "" if not (proven and utc_is_known(tai)) else "Z" if zone == "UTC" else text[19:]
    return f"{text[:17]}{'60' if leaping else text[17:19]}.{nanos:09}{offset}"
